# How long a left group costs its rate

## The problem

A join at a full site must wait until the group that it replaces has stopped. The forwarder took silence for the end, and learnt each stream's pauses so that it would not take a pause for it.
Three learners in turn each let some stream through: [one watch for the site](bugs/bursty-group-looks-drained.md), [one for each flow](bugs/bridge-forgets-a-draining-groups-bursts.md) (`4e72be80`),
and [a rough watch of long pauses](bugs/long-bursts-look-drained.md) (`200b00bd`). They also erred the other way: two stalls of an encoder made later channel changes wait a second.

The fault is common to all three. Silence is a property of the stream, and the question is about the switch. No history of a stream shows its next pause, and a new stream has no history.

## The first choice: a setting

`--leave-ms` says how long the upstream switch may go on sending. A left group counts for that long whatever the counters show, and then for as long as it still arrives, up to 3 s more.
The second part is the old rule of two datagrams. It keeps an evenly paced stream safe under a wrong setting or a lost leave. `BurstGaps` and `LongPauses` are deleted, and with them 40 readings of the counters a second at every site.

| Default | Verdict |
|---|---|
| 0, since the manual recommends fast leave | It overfills the uplink behind a switch in its factory state. |
| 2 s, IGMP's two queries a second apart | Cisco's command reference for `last-member-query-count` gives 2 to 3 s when leaves come together, as they do in a cut. |
| **3 s** | Chosen. It was already the longest that a join waited. |
| None, so that the flag is required | No forwarder with a bridge would start after the upgrade. |

## What it gains and costs

These are real processes behind a Linux bridge as the upstream switch, one run each.

| | 0.5.0 | Default | `--leave-ms 0` |
|---|---|---|---|
| No fast leave, bursts 1.5 s apart: channel changes that overfilled the uplink | 2 of 5, by 163 kB | 0 of 5 | |
| The same: the wait for the new channel | 1.2 to 2.0 s | 3.0 s | |
| Fast leave, a site's first swap without room: pictures lost | 5 | 79 | 4 |
| Fast leave, six swaps among scene cuts: pictures lost | | | 3, 3, 4, 5 and twice none |

**The default is dear where the switch has fast leave and nobody has said so.** A cut, a swap without room and a channel change at a full site are then dark for 3 s. The forwarder says so as it starts, and the manual's example has the flag.
[The first design](linux-bridge.md) rejected a setting as wrong for half of all switches. That is still true, but now it errs only towards waiting.

A known leave time also gains something. A swap behind a slow switch used to leave just before a key frame, and so joined 2 s after it. It now leaves a leave time ahead, and skips the key frames that it cannot reach.
With the true figure of 2 s, the simulated port is without packets for under 20 ms.

## Ways to find the figure that were weighed and not built

- **Measure past leaves.** Start at 3 s, and go to 0 once a left group has stayed silent for all of that time. But groups are left just when the uplink fails, and then every switch looks fast. It would need a control, several samples and a way back, which is a fourth learner. The first leaves after each start would still be slow.
- **Listen for the switch's query.** A switch that keeps a group asks whether anyone still wants it. By our memory of its source, Linux asks once even with fast leave in IGMPv3. A busy switch asks late, and no query within some milliseconds proves nothing.
- **Leave a made-up group at the start, and count the queries.** An access switch that filters unknown groups asks nothing, and would pass for fast.

Each takes the absence of something for proof, as silence did, and none could be tried on a hardware switch.

## Tests

Three cases of `DrainingGroupsTest` have lost their marks. The older cases of bursts run with the default, and wait 20 ms longer for the new channel. The two that bound the time without packets give the switch's true figure, and that bound no longer grows with the bursts.
`tools/rechecks/bridge-swap-meets-key-frame.py` gives the last two rows above.

## The second choice: measure it after all

The default of 3 s was a regression for every site that followed the manual: 79 pictures lost in a swap, where 0.5.0 lost 5. A flag that most sites need is no fix, so the first idea of the list above was built, with the three things that it lacked.

- **A control.** A leave is a trial only if the group was arriving up to that moment, with pauses under 1 s, and if something else crossed the uplink between 0.25 and 1.25 s after it.
- **Several samples.** The stay is the median of the last three trials, so one lost leave darkens nobody later. It is also the true figure of a slow switch, so the second that the default wasted there is gone.
- **A way back.** One slow trial ends the trust in fast leave.

That left the first leave after a start, which is often a cut. There the stream's own history is the only evidence, so the old rule serves, for that leave alone: silence counts once it is a quarter longer than the longest pause of the last minute. Twice as long was tried first, and cost a first swap 7 pictures.
The pauses now come from the kernel's timestamps in the ring that counts loss, and are exact. A group that is under 2 s old has no history, and waits 3 s.

| For the first leave | Why it lost |
|---|---|
| Wait 3 s | It is the regression again, once for every start. |
| Assume fast leave | Every older test of bursts is a site's first leave, and would overfill the uplink. |
| Try an unwatched tier at the start | A full site has no room for one, and only a full site cares. |
| Leave a new group for a moment, before its first key frame | The viewer's receiver would report the gap as loss. |

What remains is a steady stream that stalls for the first time during that one leave, behind a slow switch. It overfills the uplink by its rate, for what is left of the 2 s. The setting still rules that out.

Without any flag, behind a Linux bridge with fast leave, a site's first swap lost 5 pictures in each of three runs, as in 0.5.0. It was 6 or 7 while the pause and the time of two datagrams were added, and not the longer taken.

Six swaps among scene cuts vary with where the moves fall. In nine runs, two missed no key frame, and the others missed one or two, at 15 to 52 pictures each. One run with `--leave-ms 0` missed two, and one of 0.5.0 missed one.
One of the nine, on a busy machine, also had a gap of 162 pictures and 37 wrong ones. Its logs were not kept, and three further runs did not show it, so its cause is unknown.

## Remembering a slow switch

A stall during the first leave was a risk at every start. The stay is now saved beside the tiers' skews, so it is one only at the first leave on a new disk. Fast leave is not saved, since trusting it after the switch was changed would overfill the uplink.
That very first leave is a limit: a fast switch and a stalled stream behind a slow one send the same packets until it is too late. Waiting there would darken a viewer for 3 s at every new site, to spare a coincidence.

## Why the first leave has no fix

Take a full site that must replace a steady group A by B, and that has seen no leave of this switch since it was last set up. It leaves A, and no more of A comes. In one history the switch has fast leave. In the other it keeps A for 2 s, and A has stalled for some time under 2 s.
The site sees the same packets in both until the stall ends. A query from the switch settles nothing, as the list above says. So the site joins B after the same wait in both.
If that wait is under 2 s, a stall that is a little longer overfills the uplink. If it is not, the viewers of the first history get no group at all for 2 s, after no fault, which `behindFastLeaveACutDarkensNobodyByDefault` forbids.
A trial of the switch beforehand needs room that a full site lacks, and says nothing of a switch that is changed afterwards. Only the operator knows more, and can say so with `--leave-ms`.

The expected failure is therefore replaced by `DrainingGroupsTest.oneDuringANewForwardersFirstLeaveOverfillsTheUplinkForTheRestOfThatLeaveAndNeverAgain`, which bounds the excess by A's rate and the rest of that one leave.

**The second reader, a model, put it back among the known issues.** The argument shows that no wait is both short and safe. The long wait is safe, and was built as the first choice above. It costs a pause that viewers behind a slow switch have at every swap, and only our own test forbids it. Requiring the flag would do too.

## The third choice: slow until measured

The `wire` fixer, a model, followed that reader. [The first leave now waits 3 s](bugs/stall-in-the-first-leave-overfills.md).

## The fourth choice: a challenge

The third choice made a quiet site pay. A tester's six planned swaps behind fast leave lost 83, 77, 74 and 86 pictures in four of them, where 0.6.0 had passed. Its site has one viewer, no spare room, and no stream on the air before that viewer, so no unwatched tier could have been tried.

The argument under "Why the first leave has no fix" assumes that the site only waits. It can also ask. A stalled stream does not care what the site sends, while a stopped one comes back when it is joined. That needs only the left group's own room, which is still counted.
So the site leaves A, waits for a silence that is longer than A's pauses, joins A, and leaves it again when it is back. If A then stops for longer than the first gap, the switch has fast leave. A slow switch fails by sending on, and is told nothing more.

This is now the only way to trust fast leave. The control by other traffic, the pair of leaves at a site with one group and the rule for an uplink that is down are deleted. The known issue of a stall that outlasts the first leave went with them.

| Detail | Why |
|---|---|
| No port gets A's return | Its gap would be reported as the line's loss. |
| A must flow for 20 ms | The first draft left at the first packet. Two older tests, in which a stream turns to rare bursts just as it is left, then took a slow switch for a fast one. |
| Each silence is 250 ms while the uplink is overfull | By reckoning, a link that has just begun to drop 70% gives a thin stream two long gaps in about one try in twenty. |
| Only a switch that is unknown is challenged | The first draft challenged at every leave. A stall behind a known slow switch then restarted its 2 s, and the viewer was dark for 1,166 ms more. A leave that looks fast makes the switch unknown again. |
| One stay under 1.9 s is not believed | A stall that begins in the middle of the first leave is the same bug. |
| The challenged group is noted as borrowing | If the forwarder dies while it is joined, `--rejoin` leaves it first. |

A planned swap at an unknown switch is timed for a challenge that passes. Nothing can serve both kinds, since they need leaves 3 s apart.

| A site's first swap without room, on simulated time | Before | Now |
|---|---|---|
| Fast leave: port without packets | 3.0 s | under 0.1 s |
| Fast leave, in a cut | 3.0 s | under 0.65 s |
| A switch that takes 2 s: port without packets | 1.0 s | 1.0 s |
| The same: the wait from then to a key frame, 1 s apart | under 0.15 s | 0.3 s |

With key frames 2 s apart, that last wait is a second longer, by reckoning. A slow switch's time is saved, so it is paid once for each disk, where the fast one paid after every start.

On real processes, the tester's six swaps lost 8, 4, 4, 45, 4 and 5 pictures. With the first draft they lost 7, 7, 16, 4, 35 and none. The long ones are key frames missed among scene cuts, as in the runs of the second choice.

A switch that loses fast leave while the forwarder runs is still trusted for one leave. A challenge at every leave would end that, but would add 0.1 s to every channel change at a full site and 0.6 s to every cut.
