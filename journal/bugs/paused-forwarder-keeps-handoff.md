# A handoff outlasted its 2 s while the forwarder was paused or dead

**Found by** the project's own records: [the bridge's entry](../linux-bridge.md) describes it, and the checker excused it.

**How it showed.** A forwarder that was stopped for 5 s as a handoff began left the viewer in two groups for those 5 s. On a bridge both really flowed. With byte counters, the old group was counted until the next tick after the pause, and a call that had waited could be served, and show the handoff, before that tick.

**Cause.** Only the forwarder's own timer ended a handoff.

## On a bridge

The kernel now holds the deadline. Before the new entry is added, `HandoffDeadlines` has `EntrySets` put the old entry in the set `ending`, and for 1.9 s in `overlapping`, and the new one in `entering`. A packet of an entering group marks its port as `fed` for a second. A rule drops what is ending, no longer overlapping, and on a fed port. So the kernel never takes the old group while the new one is silent, and gives it back if the new one stops. An entry that another screen of the port keeps is not armed.

The earlier sketch armed the timer after the confirmation and the new group's first packet, which left both groups after a crash before that. Here the kernel sees the first packet itself, and the arming comes first, so no moment of a crash leaves two groups.

Two more things had to follow. A forwarder that wakes after the deadline used to go back to the old group and wait for a key frame; it now stays on the new one, as the viewer has. And a restarted forwarder replaces the table some time before it has read its own, so it carries the two sets over until its first mend.

**What is left.** The old group stays on the uplink until the forwarder is back, within the room that was counted for it. Of two screens on one port that are both in handoffs, one's new group counts for the other too.

A crash between the bridge's change and the confirmation leaves a viewer that holds its committed group and has not been told of it. Its picture then stands still after 1.9 s, until the forwarder is back. Before, it kept its picture, and two groups. No order of the two steps avoids both: with the confirmation first, a crash between them leaves a viewer that listens for a group that never comes. A swap and a channel change have had the same window all along, which is one turn of the loop. Only the viewer's own IGMP could tell the kernel which way to end. I did not build that, since a rule cannot walk the records of an IGMPv3 report, and a missed report would take the picture in the whole 1.9 s, in place of one turn. [A later fix](unconfirmed-handoff-stops-the-picture.md) put the confirmation first, and changed the receiver.

## With byte counters

`ForwarderLane.nowAt` ends overdue handoffs whenever it reads the clock for a site, so they end before any install, reading, watch or count. `ByteCounters` counts the old group up to its deadline and no further. The delivery that tells of the end bears the time at which it was really made.

The first version could end a handoff between reading the count and checking that the reading had been quick, and so would have sent counters older than the table that they describe. `Readouts.counters` reads again in that case.

## The checker

It used to leave all paused time out. It must still bear a paused forwarder's silence, but any delivery or counters that show a handoff older than 2 s are now a violation.

**Tests.** `KeyFrameMovesTest.aHandoffEndsInTimeWhileTheForwarderIsPausedOrDead`, `KernelStateIT`'s story `theKernelEndsAHandoffOnceTheNewGroupFlows`, `ForwarderTest.aPausedForwarderEndsOverdueHandoffsFirstAndCountsNothingPastTheirDeadline`, and `CheckerTest.aForwarderThatWakesEndsOverdueHandoffsBeforeAllElse`.

On the running cluster, judged by packets, a line carried two groups for 1.87 s through a pause of 5 s, and for 1.88 s through a kill, and was never silent for over 0.03 s.

**Cost.** Two nftables transactions for each batch of handoffs, and three more lookups for each packet that leaves by a line. Neither was measured.
