# A group that came in bursts looked drained

**Found by** the project's own records.

**How it showed.** Behind a switch without fast leave, a channel change put 7,000 kbit/s on a link of 5,000 for 2 s.

**Cause.** A left group counted as stopped after the silence of two datagrams. An encoder that sends a picture at a time is silent for 40 ms.

**Fix.** `BurstGaps` reads the counters every 3 ms for a quarter of a second in every five, and notes each flow's longest silence. A left flow must be silent for longer than that, and a swap that needs its room begins that much sooner. A flow that has not been watched gets the site's median. The site's worst would let one radio service slow every swap.

Two other ways were weighed and not built. A fixed 100 ms would cost every swap and every cut that time. Learning whether the switch has fast leave says nothing before the first leave.

The test that showed the bug shared a limit of 15 ms without packets with the test of a smooth stream. The fix first met it, by luck: the group happened to end just before a burst. A millisecond later it took 52 ms, and no fix can know sooner that a burst was the last. The limit is now one gap, an eighth for jitter and 14 ms, which is still 15 ms for the smooth stream.

**Cost.** About 17 more readings of the counters a second, at each site with a bridge. A swap of a bursty tier without room loses about one more picture, and a join after a cut waits one gap.

**What is left.** Gaps of over 250 ms and the leave of a new group [were mended later](bridge-forgets-a-draining-groups-bursts.md). A stream above its declared rate still only raises an alarm. The site cannot mend that by dropping, as the packets have crossed the uplink by then, and planning by measured rates would be a new feature.

**Tests.** `DrainingGroupsTest.aGroupThatDrainsInBurstsCountsAgainstTheLink`, `aSitesFirstLeaveAllowsForBurstsToo` and `aSwapOfATierThatComesInBurstsStillMeetsItsKeyFrame`.

`aStreamAboveItsDeclaredRateDoesNotKeepTheSiteOverItsBudget` shows what is left, and is expected to fail. It has 7,000 kbit/s on a link of 5,000.

## Why the forwarder does not shed a stream above its rate

No fix was built; these were weighed on reading. A policer at the site drops packets that have already crossed the uplink. Leaving the group would pass the test, but it darkens viewers whom the ledger and the agent still call served, whatever their priority, and once it is left nothing shows when the stream is right again. Reporting the excess as a smaller link lets the planner choose who pays, but makes the forwarder a second author of the link's reading, and it swings: the cut closes the group, the excess goes, and the group is opened again. A sound fix is a measured rate for each tier in the ledger, which the planner, the fallback and the checker would all have to use. It is possible, and it is not done.
