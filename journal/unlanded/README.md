# Work that has not landed

Failures of the models' service took most of one session. Each patch here is one fixer's unfinished work on `0056c255` or `73d5d22a`, and a text file of its name has that fixer's notes. None has passed CI or met a tester. Apply one with `git apply -3`, and delete it when it lands.

The folders hold three testers' reports and scripts as those models wrote them, with their paths. Each open find has a row in the README, and its script has yet to move to `tools/known-bugs`.

`lead.patch` puts `tools/rechecks` in CI. Its 25 jobs passed once on `0056c255`, in 1,410 s on three cores, and need nine more plays.

Each long part of the independent check was played once on `0056c255`, on four cores. `lone` passed and `controllers` was spoiled. `standbys` (seed 902517), `fallbacks` (621277) and `orders` failed on waits of up to 18 s, while short of a core for 56 to 73% of the time. Those waits are not traced.
