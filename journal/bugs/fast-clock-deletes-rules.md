# One fast clock deleted running rules and disabled tiers

**Found by** the `audit` tester, a model (`fast-clock-deletes-rules.py`).

**How it showed.** A tier was disabled and a channel made `critical`, each for an hour. One controller's clock was two hours fast, and another controller was down. The healthy one then listed neither, and the next ruling on any channel dropped both for good.

**Cause.** The API had one time for all purposes, which was "surely not behind". Of two clocks that is the faster. It is the cautious choice for setting an end, and the reckless one for judging that something has ended.

**Fix.** The API now has two times. Ends are still set by the cautious one. Dates, and what has ended, go by `ClusterClock.commonMs`. With no majority, that follows the clock which has kept the time that was last agreed. A controller that has never seen agreement takes the slower, which ends nothing early.

**A fix that we rejected.** The remembered time could vote as a third clock everywhere. But it is counted on this machine's own monotonic clock, so a machine that has slept would outvote a right peer, and end declarations early.

**Test.** `ClusterClockTest`, and the tester's script.

**Cost.** If a controller starts while one peer is down and the other slow, ended rules stay listed until the third is back.
