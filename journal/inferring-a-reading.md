# A reading is inferred from loss

## The problem

A model that played an operator's engineer shrank an upstream switch's port to 20 Mbit/s under a load of 36. For 55 s nobody moved, 89% of the boxes' pictures were damaged, the site was `ok`, and `report` said that every uplink had room. Monitors read speeds and shapers, so a congested or leased link looks just like that.

The forwarder [measured the loss](measured-upstream-loss.md), but only paced viewers acted on it, each by itself and without regard to priority. That design had considered inferring a budget, and left it because it "would park viewers on a guess". The same tester's table settles that: 0.1% of loss damages 41% of the pictures, and 1% damages 92%. There is no picture left for a wrong guess to spoil.

## Where it is inferred

| Option | Verdict |
|---|---|
| In the agent, from viewers' reports | Not built. It is the vote that failed before. Boxes report nothing, viewers can lie, and each report would cost more. |
| In the agent, from the forwarder's figures | Not built. A reading would have [a second home](one-home-for-a-reading.md), and a takeover would have to carry its hold. |
| **In the forwarder, as one more monitor** | Chosen. `InferredReading` gives `SiteReadings` a figure under the name `(congestion)`. Saving, handing back, early cuts, standbys and the planner's holds apply as they are. |

`CongestionGauge` finds the loss, `CongestionControl` decides, and `IncurableLoss` remembers failures. The agent does nothing new for a report but set one bit. In calm, a bridge's tick stores one count for each group, and byte counters do nothing.

## Telling congestion from other loss

One moment's figures cannot, so the cut is the test. At a bottleneck the loss ends once the load is below what arrived. At the head-end its share stays the same.

| Case | Rule |
|---|---|
| One bad channel | The channel that lost most is left out, and a tenth of the channels must lose. Asking for half would miss a link that honours drop precedences. |
| Several bad channels, which the cut lowers first | The trial is judged [channel by channel](bugs/bad-feeds-pass-for-congestion.md). |
| One gap, as in a ring's protection | Each of a window's parts must show loss. |
| A cut that a monitor or an operator has made | Nothing is judged until the left groups have drained. |
| Steady loss at the head-end | The trial fails, and is taken back. Only a greater loss, or ten minutes, brings another. |
| Bursts at the head-end | Each ends during its trial and seems cured, so the site would walk down by a step for each. After three cuts that no probe provoked, the next waits 5 s, and all are taken back if the loss ends unaided. |
| Other traffic in the same queue | It takes a part of the room that a cut frees, so the loss only falls. The two measurements give the load at which it would end, and the next cut goes there. |
| Congestion beside a head-end's loss | The second trial fails, and only that one is taken back. |
| TCP downloads, and sites with few packets | See [judging a trial](judging-a-trial-cut.md). |
| A cut that parks everybody | Nothing arrives, which would pass for a cure. It is taken back. |

The first idea for bursts was to give up at the third cut. A radio link that fades in steps would then be restored just when it is weakest, so the rule waits instead. That costs such a link 5 s at its fourth step.

The figure is the lower of the bytes that arrived, and of the load less its loss. The bytes include other senders' groups, and bare MPEG-TS undercounts heavy loss, so each alone can be too high.

## Probing

A paced stream shows no spare room, so only more load can find it, and each overshoot damages every viewer. The hold is therefore 15 s, then 1 minute, then 5. The steps grow from 10%, so the first overshoot is slight, and a link that was cut to 30% is free after five steps. They go by the clock. Waiting for the load to use each step would multiply the planner's hold of up to 2 minutes by five.

Packet trains would measure without a move, but need a sender at the head-end, and would overfill the same queue.

## Freshness and restarts

A reading that the site has not fitted, as in a cut-off, follows the link and ends with the loss. So an early cut never rests on loss that is over 5 s old, which the checker's `InferenceRule` judges from the lab's own path. A restarted forwarder does not repeat a saved reading, which stays `assumed`, and probes it away after 15 s.

## Figures

Six boxes drew 10.8 Mbit/s through a real bridge, on three shared cores with data in memory. The times are until the API showed a load that fitted, in single runs.

| Event | 0.7.0 | Now |
|---|---|---|
| The upstream port falls to 6 Mbit/s | Not in 60 s (three boxes, 3 Mbit/s) | 1.8 and 1.9 s, at a reading of 5.74 |
| 17 Mbit/s of other traffic joins a queue of 24 | | 1.8 s. A needless trial followed 8 s later, with no drop at the queue. The lab probably reordered packets, which bare MPEG-TS counts as loss. |
| A probe passes that rate by 2% | | Cut again after about 3 s of slight loss |
| The head-end loses 3% | | Tried after 1.4 s, and taken back 5 s later |

In `CongestionControlTest`, half an hour at half of the need has under 15 s with loss. The first 150 seeds of `simulate --mix congestion` kept every promise.

## What went wrong

- The first design took back any cut that had not halved the loss. That gives up on the commonest congestion: with 40 Mbit/s of TV and 80 of other traffic on a link of 100, the first cut takes the loss only from 17% to 10%, and one to 20 Mbit/s ends it. All the early tests had a link that carried nothing but TV.
- `report` advised 18,913 Mbit/s more for an uplink of 100. The budget had noted the inferred figure as TV's share of the interface's 10 Gbit/s.
- A monitor's withdrawal ended the saved reading after a restart, since no monitor had confirmed it.
- The long window went on showing a heavy loss that had ended, and replaced a fresh figure by a blurred one.
- Paced viewers got no trial while their group lost 2%, so those that a failed cut had lowered would have stayed low. That rule, and their own move down, now hold only at a site with one channel, where the forwarder cannot judge.

## Damaged time

The agent samples the forwarder's figures twice a second, and charges the members of each lossy group. A standby counts too, so a viewer's count outlives a takeover. The history follows running totals, because a congested site is often cut off just then. Each viewer's count travels only in the answer to a query. In the vitals it would have cost kilobytes every 2 s, for a quarter of an hour after any lost packet.
