# `cluster remove` waited for a minute that was never written

**Found by** the `centre` tester, a model (`drained-controller-is-never-removed.py`), in one run with no control. The code bears it out.

**How it showed.** A controller was added, two were restarted in turn, and the fourth was removed. The command gave up after 213 s, and the history had a gap.

**Cause.** [A fix](removal-loses-the-last-minute.md) had made a removal wait for unwritten minutes too. But a minute is written 6 s after its end, and only by a controller that still holds a shard. A quick drain therefore left one that nobody could ever copy.

**Fix.** We undid that fix, so there is nothing to test. The next one holds the move and not the removal, and its wait has a bound.
