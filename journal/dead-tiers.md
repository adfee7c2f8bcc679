# Leaving a tier that is dead

## The problem

When a tier's encoder died, its viewers stayed on it without a picture, while the channel's other tiers went on. [An alarm](saying-what-is-delivered.md) came after 5 s, and the operator had to remove the tier from the network.
The goal was a picture within 500 ms and one key-frame interval, with no move for a still picture, a pause in a radio programme or a cut uplink.

## Where the fact lives

`Budget.tiers` lists a site's dead and disabled tiers. It stands in the budget because a forwarder of 0.5.0 keeps that message whole. A change of it and the moves that follow are therefore one record, as for a cut.
`Lineup.under` gives the planner ladders without those tiers, so the planner itself did not change, and an early cut cannot put anyone on one but the lowest. A death is never an early cut, since it may raise viewers. It waits for its commit.

| What to do with a dead lowest tier | Verdict |
|---|---|
| Remove it like any other | Its viewers go up unmeasured, and the dearer floor can park others. That breaks two promises, and a channel with every tier dead needs a rule of its own. |
| **Keep it as an option with a score of 1** | Chosen at first. Leaving it is an ordinary raise, with its freshness, priority and budget. It left viewers dark, and [gave way to the first](bugs/dead-lowest-tier-keeps-its-viewers.md). |
| Count its viewers as parked | It would be fairer in a shortage, where a low priority can now be put on a dead lowest tier so that a high one keeps its goal. It needs a new level in the solver, and was not built. |

A viewer that reports only what it receives is offered no trial while nothing arrives, so it would never have left a dead lowest tier. Its link filter now steps through the living tiers alone.
The first draft did that for all viewers, and would have raised one whose reports showed no room.

*Removing* a lowest tier from the network used to raise its viewers unmeasured. It is now treated like [a change that parks](changes-that-park.md): the API refuses it while the tier has viewers, and a site that gets one at the last moment keeps the channel as it was (`PutOffChangeTest`). A stream that keeps its address and only gets a higher rate is no move.
We weighed accepting the change, and keeping just that tier at each site as a disabled one. Its encoder may have gone with it, so viewers would be dark with nobody asked, and a holdover costs each record a pass over the ledger for as long as one weak line stays.
With `--allow-parking` the viewers still go up without a report. Their group no longer exists, so the only other place is the slate, from which they would resume on that same tier at once.

We then built the holdover for that case too, as the commit "Try keeping a watched lowest tier despite leave to park". Nobody went up unmeasured. But when the same change also moved the channel to new addresses, one weak line kept the site on the old ones, and the operator had no way left to end that.
Those streams may be gone, so it trades a guess for a dark screen. The guess is also the very move that any fresh report would lead to, since the lowest tier is always an option. It was taken back. `PutOffChangeTest` has both cases.

A disabled tier is an entry in the catalog, with its expiry. It so reaches the sites, and comes back after a restore, by the ways that exist. Each site drops it by the clock, so the expiry needs no write. The price is a version of the network for each call, of which eight are kept for rollback.

## What counts as dead

| Evidence | Verdict |
|---|---|
| Silence, while any other group arrives | It was the alarm's rule. At 300 ms it takes a slide show for dead, and a site with one group can never decide. When a whole channel stalls, its viewers would run down the ladder for nothing. |
| Silence, while the agent hears the controllers | They need not be behind the video's uplink. |
| **Silence, while another tier of the same channel arrives at four looks** | Chosen. A channel's tiers share their pauses and their uplink, so one rule covers all three false alarms. |

The counters are read every 50 ms. If no other tier is watched, the forwarder joins them after 150 ms of silence, and takes their addresses from the catalog that it already saved for the agents.
Such probes use spare room and yield it to viewers. A full site has none, so one silent group at a time lends its own. That can overfill the uplink by one tier for a leave time, if the lender returns during the loan. Without it, a full site with one tier for each channel would never leave a dead one.
For the way back we did not accept that risk, since a dead tier is sure to return at some moment. A full site lets its viewers try it after a minute instead.

## Figures

These are real processes behind a Linux bridge with fast leave, on three cores. The site has one viewer, H.264 and a key frame each second (`tools/rechecks/dead-tier-is-left.py`).

| | Port without packets, ms | Pictures lost |
|---|---|---|
| Controllers plan | 416, 436 | 18, 30 |
| The same, and the receiver reports no capacity | 438, 425 | 18, 30 |
| The same, at a full site | 410 | 18 |
| The site plans | 422, 416 | 18, 30 |

The two deaths come 0.7 and 0.2 s before a key frame, so the second misses it. Each return cost one picture. A frozen picture without sound paused for at most 180 ms, and moved nobody.

At a site with 200 channels, 100 upper tiers were killed at once. Their web viewers heard of their moves after 445 to about 540 ms in two runs, and no other moved. A limit of 64 probed channels had first made that 680 ms, so it now holds only while the whole uplink is silent.
The site's loop used 6% of a core there, and that of 0.5.0 used 10% in one run.

250 seeds of the simulation's mix `tiers` kept every promise on each path. Byte counters are told the finding, so that tests all but the finding itself.

## Wrong guesses

- A site whose only group never arrived took that for a cut uplink, and waited 6 s. An uplink now counts as cut only after a second of that group's silence.
- A silent probe that was left kept its room for the leave time, and so delayed a viewer's join. One that has been silent for 5 s now frees it at once.

## Streams above their rate

Such a stream raised an alarm and went on overspending the uplink. The same message now lists *charges*.

| Way | Verdict |
|---|---|
| Take the excess off the budget | The planner cannot see which group costs it. If it closes that group, the excess either goes, and the group returns, or stays and parks others for nothing. |
| Give the tier its measured rate | The rate is a group's name, for players too, and the change would be an unmeasured raise. |
| **A cost beside the rate, in the ledger and the ladder** | Chosen. A dozen lines of the planner read the cost. |

`ChargesTest` plays 200 random sites twice, with charges and with a catalog that has those rates, and demands the same tier for every viewer at each of 100 steps. The solver's pruning needs costs that rise with the tiers, so the forwarder charges the tiers above a stream no less. That wastes room when a low tier runs far over.
A stream in bursts 4 s apart read 60% too high in a window of 5 s, so the judgement allows for one pause. With real processes, a tier that sent twice its rate was refitted after 7.2 and 7.3 s, on the two paths, at the lower priority's cost.
The checker does not know of charges, since byte counters report none.
