# Finds of steward (0056c255)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. They use `fleet.py` and the copy of the project's rig in `tools/`. Outputs are in `out/`.

## steward-1: after a restore, a moved site's old agent keeps the real one from opening the site

- **Harm:** hang. The site stays `site_unreported`: cuts stay `pending`, and requests are refused, though every node is up and connected.
- **Promise:** U2; operations.md, "Move sites" (the old agent "stands by"); CHANGELOG, "After a restore, a moved site's old agent leaves it to the new forwarder".
- **Takes:** a site moved to another agent and forwarder, the old agent still running, any change of the site's keys since (one override, a rotation), and a restore in which the real agent claims after the old one has dialled. An up-to-date backup does not help.
- **Cause (from reading):** `LinkLane.takeKept` ignores a moved-away agent only while `origin.hasUnheard()`. After that, each of its claims calls `LostSettings.onSite`. `settled` holds one offer per site, so the two agents' offers are "news" in turn, each claim puts the site into `sites`, and `LostSettings.delays` drops that very claim. Neither agent gets new keys without a grant. It ends only when their timers drift together.
- **Script:** `old-agent-keeps-restored-site-shut.py`. It showed in 2 of 2 runs (2 of 5 restores), and the site was served 0.4 s after the old agent was stopped. It also showed in 1 of 4 restores with the new agent restarted, and the same symptom ended 3 of 3 runs of `fuzz2.py`. With the new agent neither paused nor restarted, 0 of 8 restores hung, though one took 15 s. **`--control` was never run** (no time), so the need for changed keys is inferred. The limit was raised from 3 restores to 8 after those runs; it can still miss.

## steward-2: `why` and `whatif` answer for an unreported site as if it were empty

- **Harm:** wrong answer. `why 1` says "viewer 1 is not admitted or remembered at any site" (404) of a viewer that is admitted. `whatif 0 3` says "No viewer would be moved", exit 0 and no caveat, and that cut parks 2 of 3. `whatif --at` likewise misses a planned cut that the site holds, and `channel --reserve --dry-run` says the same. `GET /v1/sites/0/priorities` lists no override, unmarked, though the site holds one. (`budgets` and `ports` do say "unknown".)
- **Promise:** S1, O1, H17; the product's own alarm says "the viewers there are unknown".
- **Takes:** a restore, and a site that has yet to report.
- **Cause:** `ViewerCalls.missing` counts only shards without a quorum as unsure. `Replanner.impact` and `PriorityCalls.list` never look at whether the site is unreported.
- **Script:** `unreported-site-is-answered-as-empty.py`. 1 of 1, and once more in `p1.py`; the control (a restart) passes, 1 of 1.

## steward-3: a token revoked with `restore --revoke` works again after the next restore

- **Harm:** hole. The revoked operator token gets `GET /v1/backup` (the master keys) once every site has reported.
- **Promise:** U4 and X5; security.md, "A revocation holds everywhere", and a restored cluster lacks one only "until a site reports". The audit trail calls it `token revoke`. One could read it under "what no site had heard of", but the site was connected and was never told.
- **Takes:** `restore b.json --revoke leaver`, the site reports and is served, and later a restore of that backup without the flag. `access revoke` cannot make up for it in between, since the token is no longer listed (from reading).
- **Cause:** `RestoredAccess.of` only drops the token from the list. Unlike `TokenCalls.without`, it adds no mark to `revoked_tokens`, so no site hears of it.
- **Script:** `restore-revoke-is-forgotten.py`. 2 of 2; the control (`access revoke` in place of the flag) passes, 1 of 1.

## Covered without a find

A few web players watched throughout; there was no heavy load.

- `fuzz.py` (two sites): 20 losses and 177 random operator's calls. They were restores from old and new backups (always with `--trust-retired-keys`) and `--network`; 3 of the losses were on three controllers, and only one was a `cluster recover`. Budgets, planned cuts, readings, overrides, ports, network, disabled tiers, rules, ticket keys and revoked tokens all came back.
- `fuzzup.py` (one controller, no standby): 11 steps and 98 calls from 0.5.0 and 0.6.0: 4 upgrades, 2 ways back and 5 restores.
- `fuzz2.py` (calls before the report, double restores, moves): 4 losses matched the model. Each seed then hit steward-1's symptom at its first restore after a move, so rerun it after the fix (`LAUNCHER SEED CONTROLLERS SECONDS`).
- Once each: `whatif --at` at served, cut-off and agentless sites; maintenance that expires at a cut-off site, in alarms and metrics; `why --at`, `report`, `events`, `timeline` and `audit` after a restore.

## Not tested

Adding, removing and replacing controllers; `apply` with oddly saved files; the console; the alert rules in Prometheus (only read).

## Leads, from reading only

- `LedgerEvents.found` writes no `left` or budget event. After a recovery from a stale copy, or a restore that keeps the history, `why --at` may show a departed viewer as watching. `fuzz2.py` with 3 controllers plays stale survivors, and was never run.
- steward-1 may need no move: any second agent that claims with other kept keys might do it.
- `restore --network` defaults to 12 shards, and a kept history's coverage is by shard.
- A site that is added after any restore and removed before it had an agent may stay `unheard` for good, which freezes `keys_at_loss` and keeps retired keys believed.
- `StandingOrders` matches on height, fps and codec alone, so a new stream that replaces a disabled tier (even HDR for SDR) starts disabled.
- A finished `cluster remove` or `replace` fails when repeated ("has no controller"), though the manual calls them safe to repeat.
