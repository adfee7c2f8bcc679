# A join after a minute's pause ignored its own report

**Found by** the `record` tester, a model. A viewer left, said nothing for 60 s, and joined with a fresh report of 1,000 kbit/s. It started on 6,000.

**Cause.** `ClockSync.date` allowed a twelfth of the silence, 5 s, for a slewed clock, and so found the report too old. It then took that same report as proof
that the viewer was in step, and trusted the next one fully. So the caution cost the join its measurement, and protected nothing.

**Fix.** A prompt report after a long silence gets an allowance of 1 s at most. The viewer is also asked for a Hello under a new reading, which really does bound its lead.
We did not make the join wait for that Hello: it would be refused as `AGENT_CHANGED`, and every join after a pause would take three round trips.

**Test.** `ClocksTest.theFirstReportAfterALongSilenceCountsAndDrawsANewReading`.

**Cost.** One more Hello after any silence of over 12 s.
