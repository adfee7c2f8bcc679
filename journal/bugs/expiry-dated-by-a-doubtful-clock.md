# An expiry was dated by a clock in doubt

**Found by** reading, by the fixer of [one agreed time](../one-agreed-time.md) and by the tester `porter`, both models.

**How it showed.** Two controllers restart while the third is down, and one clock is fast. A timed budget counted from the faster clock and ended by the slower, so it lasted too long by their difference. And just after a sleep that stopped its monotonic clock, a controller counted from the time before the sleep, so a budget could end at once.

**Cause.** Tickets already waited for a time that two clocks bear out, but no other date did. That rule had a hole too: readings from before a sleep are counted on by the same stopped clock as the kept time, and so seemed to confirm it.

**Fix.** `Backend.awaitTime` now guards the expiry of a budget, a lapsing reading, a disabled tier, a channel's rule and a join token. `ClusterClock.isBorneOut` ignores readings that were taken before the wall clock ran ahead of the monotonic one.

**Not chosen.** The leader could end a budget by its own monotonic clock. That count starts again with each restart, and every kind of expiry would need its own. Counting from the slower clock ends cuts early if that is the wrong one.

**Tests.** `TicketDatesTest.norDoTheyTakeATimedBudget`, on two controllers in one process, and `ClusterClockTest.afterASleepItVouchesForNoTimeFromBeforeIt`, on simulated time, were seen to fail without the fix. No real sleep was tried.

**Cost.** While the clocks are in doubt, such calls get 503 after 3 s. A cut without an expiry is still taken. A controller that has just started, or whose clock was just stepped forward, makes them wait up to a second.

**What is left.** A reading that does not lapse is never refused, since it may report a dead link. Its alarm of being overdue can then come late. A sleep of under 5 s is within the tolerance for healthy clocks, and can end a budget that much early if the shard's leader slept too.
