# After a pause, a timed cut ended early

**Found by** the `replicas` tester, a model (`pause-ends-cut-early.py`, `slow-clock-ends-cut-early.py`).

**How it showed.** A controller was paused for 40 s, and took a cut for 48 s just afterwards. The cut was `in_force`, and ended after 10 s. With a slow clock, a pause of 7 s made a cut for 300 s end at once.

**Cause.** The expiry was the middle of three clocks plus the duration. Both peers' readings had waited in the sockets, so both looked 38 s slow and outvoted the right clock. With no reading at all, the own clock was trusted alone.

**Fix.** A reading may outvote a clock only once it is *settled*: it agrees with one from the same peer that came at least half a second before it. Readings that waited arrive together, a second apart in their contents, so they never do.
With none settled, the time is the highest of all that is known, including the last settled time carried forward on the monotonic clock. A declaration also carries its duration now, and the shard's leader lengthens an expiry that is over a second short.

Leaving it all to the leader, as proposed, would not have been enough: the controller that was paused can be the leader, with the same readings. Always taking the highest clock would let one fast clock lengthen every cut.
I first meant to remember each peer's last settled clock, but then a dead controller with a fast clock would have counted for ever.

**Tests.** `ClusterClockTest`, and `DeclarationTest.theLeaderLengthensAnExpiryFromASlowClock`.

**Cost.** For about 2 s after its start or a pause, a controller with a fast clock makes cuts that last longer than asked, by its error.
