# A CMCD player on a lower track keeps its tier where the rungs are close

**Found by** the model tester `tester-player-fixes`. It came with [the fix for the opposite fault](bug-cmcd-player-on-its-own-track-is-lowered.md). 0.4.0 lowers no such player at all. It is open, and no fix has been tried.

**How it shows.** A player fetched 730 kbit/s and kept a tier of 1,100.

**Cause.** `Throughput` takes any track within 5% plus 400 kbit/s of the tier for the tier's own, even if it matches a lower tier exactly.

**What to try.** Scale the allowance for sound with the tier, or let an exact match win.

**Test.** `tools/known-bugs/web/cmcd-player-on-a-lower-track-is-not-lowered.py`, which is expected to fail.
