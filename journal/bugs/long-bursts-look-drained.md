# A group with long bursts was learnt to have no gaps

**Found by** the model tester `clients4`. 0.4.0 has it too, and [the two](bursty-group-looks-drained.md) [earlier fixes](bridge-forgets-a-draining-groups-bursts.md) missed it.

**How it showed.** A stream was on for 400 ms and off for 600 ms, behind a switch without fast leave. At every change away from it, both groups crossed the uplink for up to 2 s, at 5,725 kbit/s of a budget of 4,200.

**Cause.** A watch began at a packet and ended after 250 ms without a silence, so it could fall within one burst. Its result then replaced what was known. The tests' switch sent each burst in one millisecond, so none of them could show this.

**Fix.** No length of watch covers every length of burst. So `LongPauses` looks at every joined flow all the time, every 25 ms, and keeps the pauses of the stream's last 10 s. The second longest counts, since a single one is a stall. Its clock stands while the flow does not come, so what it knows outlasts a leave or an outage.

The close watch stays, because 25 ms is too rough for the 40 ms between two pictures: every swap would lose another picture or two. The rough figure is used only where it exceeds the close one. A close watch of over 2 s was weighed too. It would have cost 150 readings a second, and still missed longer bursts.

For its first 3 s, a new flow is taken to pause at least as long as the median of the site's others. Before, its first watch replaced that median after 250 ms.

**Cost.** About 38 more readings of the counters a second, at a site with a bridge and a joined group. After two stalls of a stream within 10 s, a join that needs its room waits for the shorter stall, an eighth more and 50 ms, which is 1.2 s at most. That lasts until the first stall is 10 s old.

**What is left.** A group that is left before it has paused twice, for the first time since the forwarder started, gets only the site's median. Up to its next burst, its counters are those of an even stream behind a switch with fast leave. Only waiting tells them apart, which would add over 1 s to each quick change of channel at a full site, so it was not built. A pause of under 75 ms between long bursts is seen only if a close watch meets it.

**Tests.** `DrainingGroupsTest.aGroupWithLongBurstsCountsUntilItHasDrainedAtEveryVisit` and `aNewGroupIsTakenToPauseLikeTheSitesOthers`; all ten cases failed before. `twoStallsAreForgottenOnceTheStreamHasRunEvenly` guards the cost. `aNewGroupThatAlonePausesCountsAgainstTheLink` is expected to fail.

**A further cost, which is open.** The model tester `edge-fixes4` showed that flows which were left just after two stalls keep those stalls for good, since their clocks stand still. They stay in the median, so each quick change among new channels at a full site waited 1.08 s, where it had waited 0.1 s.
Taking the median of joined flows alone would end that. But a lone viewer that surfs among bursty channels would then have no median, and overfill the uplink again. A dark second is the lesser harm, so the fix stays. `theStallsOfAGroupThatWasLeftDelayNoOther` is expected to fail.

**How it ended.** The learners are deleted, and [the switch's leave time is a setting](../leave-time.md).
