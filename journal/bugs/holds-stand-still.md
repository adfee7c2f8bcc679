# Room was kept for over 10 s after an agent's clock stood still

**Found by** the simulation (seed 3038001855). An agent's clock stood still for 9.2 s, and a lower priority was then refused for room that should have been free.

**Cause.** The holds' clock is tied to the leader's estimate of site time, and never goes back. Five seconds after the agent woke, the leader set its estimate back by 9.2 s, and the holds' clock stood still for as long. The uplink's hold and the reviews were late by as much.

**Fix.** `ClockOffset` sums the steps back, and the planner moves the tie by them. We had left this before, since a delay that sets in looks like a sleep, and kept room would end early when the delay ends. So a leap forward of over 250 ms is taken off that sum. Kept room had in fact ended early in that case already.

**Tests.** `HoldClockTest.soItIsIfTheAgentsClockHasStoodStill` and `soItIsIfALongDelayEnds`. Both failed before. They run real controllers in simulated time; we cannot stop one real process's monotonic clock.

**Cost.** One more record at a site in shortage, which saves the new tie in the fields that it always had.
