# After a restore, a moved site's old agent keeps the real one from opening the site

**Found by** the tester `steward`, a model, as steward-1. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/steward`.

- **Harm:** hang. The site stays `site_unreported`: cuts stay `pending`, and requests are refused, though every node is up and connected.
- **Promise:** U2; operations.md, "Move sites" (the old agent "stands by"); CHANGELOG, "After a restore, a moved site's old agent leaves it to the new forwarder".
- **Takes:** a site moved to another agent and forwarder, the old agent still running, any change of the site's keys since (one override, a rotation), and a restore in which the real agent claims after the old one has dialled. An up-to-date backup does not help.
- **Cause (from reading):** `LinkLane.takeKept` ignores a moved-away agent only while `origin.hasUnheard()`. After that, each of its claims calls `LostSettings.onSite`. `settled` holds one offer per site, so the two agents' offers are "news" in turn, each claim puts the site into `sites`, and `LostSettings.delays` drops that very claim. Neither agent gets new keys without a grant. It ends only when their timers drift together.
- **Script:** `old-agent-keeps-restored-site-shut.py`. It showed in 2 of 2 runs (2 of 5 restores), and the site was served 0.4 s after the old agent was stopped. It also showed in 1 of 4 restores with the new agent restarted, and the same symptom ended 3 of 3 runs of `fuzz2.py`. With the new agent neither paused nor restarted, 0 of 8 restores hung, though one took 15 s. **`--control` was never run** (no time), so the need for changed keys is inferred. The limit was raised from 3 restores to 8 after those runs; it can still miss.
