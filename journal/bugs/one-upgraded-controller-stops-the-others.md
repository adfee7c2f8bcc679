# One upgraded controller stopped the other two

**Found by** the `upkeep` tester, a model, on 0.6.0 with planning at the sites. It also found that upgraded controllers cut off old agents, against the manual's word.

**How it showed.** `safe-to-restart` said yes, one controller was upgraded, and the others exited on an entry that they could not read.

**Cause.** The controllers' handshake did not say that the entries had changed.

**Fix.** The peer protocol is 2, and 0.5.0 and 0.6.0 speak 1, so they refuse each other and say why. Agents do the same with the site protocol. That was in the code already. What was missing was the release between: the code called itself 0.6.0, though another 0.6.0 had been released meanwhile.
It is now 0.7.0, and the changelog and the manual give one order of steps from both releases, and the way back.

**Tests.** `EarlierReleasesTest`, and the tester's script, which passes from both releases. `ReleasedDataIT` opens the folders, history and backup of 0.6.0. CI upgrades 800 viewers from each release and back, under the independent check.

**The 2,972 findings** of [the first loaded upgrade](../controllers-keep-the-log.md) were never traced one by one, and cannot be, since that run's record was not kept. Its checker knew one release's records at a time, and was not told of the restarts. So it had to call each record of 0.5.0 a broken chain, which fits the 2,924 findings of `durable` and those that it printed. That is an inference, and it says nothing of the 4 of `budget` and the 44 of `priority`.
What replaces the run is the independent check's part `upgrade`, which CI plays from each release, and which fails on a single finding. It judges deliveries, budgets and answers across the change, with parked viewers and cuts under way. It has a quarter of the viewers, and does not judge how the old release planned.

**Cost.** The controllers stop once, and a site without a standby refuses requests until its agent is upgraded.
