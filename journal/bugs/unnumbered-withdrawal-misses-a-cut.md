# A withdrawal without a sequence does not stop a cut that is on its way

**Found by** the project's own records. It is open, and we see no fix.

**How it shows.** A source sends a cut with sequence 1, which is held up. An operator withdraws for that source, and hears `nothing_to_withdraw`. The cut then arrives, and takes effect.

**Why it has no fix.** The site sees a withdrawal and then a cut with a number that it has never had. It sees exactly the same bytes, at the same times, if the source made that cut after the withdrawal because its link really shrank. That cut must count. Only the caller knows when it sent a call, and no clocks are synchronised. The answer to the withdrawal is true, and the two calls overlap, so either order is a valid one. A source that withdraws with its own next number is safe.

**Test.** `BudgetsTest.aWithdrawalWithoutASequenceStopsACutThatIsOnItsWay`, which is expected to fail.
