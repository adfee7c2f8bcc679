# Findings of `priority` under overload and loss

Full-size runs of 0.3.0 had findings of `priority` that nobody had traced. We reproduced both kinds on 8-core machines, after the planner's changes and before the mend's.
A throwaway build logged the link state behind each lowering, and each time that a leader gained or lost fresh measurements. **In every finding that we could explain, the planner lacked a measurement that the checker took it to have.** [A detour](#the-detour) has since been built for the second kind. The first is not cured.

## Every site cut at once

140,000 viewers at 210 sites were cut twice, the second time with a controller paused. The machine could not keep up: agents left 2 to 4.8 million datagrams unread, beside 6.3 million reports, and the lab's viewers ran 3 to 15 s late.
Nine runs had 6, 0, 6, 10, 3, 0, 4, 16 and 14 findings. Each that was shown is a viewer that lost its group to a higher priority during the recovery, and fell instead of moving up into an open one.

We read ten. In seven the planner had no link state for the viewer, and in three a ceiling below the open tier. In simulated time, where nothing is overloaded, the same cuts at 10 sites gave no finding in 22 seeds.

The agent's log showed viewers with no state although their last report had arrived under 100 ms after it was measured. The likely cause is [the rule for slewed clocks](viewer-clocks.md): after 10 s of late reports a viewer's clock is in doubt,
and its reports are dated ever earlier until it says Hello. A lane that is behind asks only 500 viewers a second for one. The checker knows of dropped and late reports, but not of this aftermath.

| Doubted viewers recalled while behind | Runs with findings | States lost despite a prompt report, on each machine | Median join in those runs, ms |
|---|---|---|---|
| 500 a second (kept) | 7 of 9 | 3,727 and 14,649; 18,881 and 9,807 | 357 and 28; 25 and 21 |
| 10,000 a second | 0 of 5 | 9,438, 3,185 and 18,424; 110,099 and 141,952 | 7,021, 21 and 97; 635 and 573 |

The second row looks like a cure, and we nearly kept it. But no fewer viewers were unmeasured, and on one machine many more were, with slower joins. The findings may have gone only because more datagrams were dropped, which excuses them.
That build also logged more. Commit `4e36ddd5` has it, with a test. An agent that does not fall behind is the surer remedy; see [later runs](overload-is-no-failure.md).

## 30% loss between sites and controllers

80,000 viewers at 120 sites had four link storms, with 30% of packets dropped each way on the controllers' site ports. Three runs had 1,029, 17 and 22 findings, and all that were shown are late raises. The same load without loss had none.

TCP's stalls are the cause. A digest is usable for about a second, so a leader was without fresh measurements many times a minute, and for up to 7 s at a time. `fresh` forbids a raise meanwhile, and the 2 s of grace do not cover that.
In the two sites that we read in the last run, one such stall covered both waves of the recovery, and the viewers were raised 80 ms after it ended. In the run before, single viewers missed their wave, and a stall then delayed the next review. We did not find why they missed it.

Simulated stalls of at most 1.6 s gave no finding in 348 seeds of 1,000 viewers. `stalls` seed 8400034 showed the other face of the same thing: the leader's picture was 5.2 s old when a request made `max_groups` lower viewers, as it would unmeasured ones.

Longer grace would only narrow the promise, so we left the checker as it is.

### The detour

Every replica gets each digest, on a link of its own, and three links seldom stall together. So a lane keeps the leader's copies until the leader's echo covers them. If a follower has echoed one and the leader has not after 200 ms, the lane sends it through
both followers as a relayed message. The controllers needed no change, and a calm site sends nothing more.

| Measured on one build | Without | With |
|---|---|---|
| Plans for requests that had no fresh measurements, in 100 `stalls` seeds | 1,215 of 74,164 | 12 of 74,290 |
| Joins at 30% loss, p50 / p99 in ms, two runs each | 168 / 2,447; 181 / 3,220 | 138 / 1,862; 122 / 1,434 |

Those runs had 6,400 viewers on 3 cores, and none broke a promise, so they do not show a cure. We did not repeat the runs of 80,000. `stalls` had failed about 1 seed in 1,000 in this way, and now fails none of 6,000.

We weighed two other ways on paper. Relaying every digest for as long as a link is lossy would triple the leader's digests under overload, which looks like loss. And the leader could ask its followers for their whole picture, at 8 KB a site each time.
