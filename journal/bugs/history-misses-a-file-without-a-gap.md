# The history misses a file, and shows no gap

**Found by** the `deskfix` tester, a model (deskfix-1), while it tried to break the checksums. **It is open, and no fix has been tried.**

**How it showed.** One controller of three lacked a file of viewers' events, or its operator had deleted one that was set aside as damaged. `why --at` was then wrong and named no gap, though two controllers had the rows.

**Cause,** by reading. Coverage does not name the files that it vouches for, and the file that is set aside is the only record of the damage.

**Test.** `tools/known-bugs/history/deleted-file-gives-wrong-past.py`.
