# Two flushes of the firewall drop a healthy uplink

**Found by** the model tester `tester-wire-fixes`. It came with the cure for a flood after a flush, and 0.4.0 does not have it. It is open, and no fix has been tried.

**How it shows.** Upstream sent one static group all along. The firewall was flushed twice, a second apart, and the site went dark for 0.5 s, in 3 of 4 runs.

**Cause.** The round of `RouterPortCure` that reinstalls the rules sees empty counters, and forgets that a group was already arriving. The next round takes that group for a new flood.

**What to try.** Keep what was known across a round that reinstalls, and count only groups that are new.

**Test.** `tools/known-bugs/bridge/bridge-reload-drops-a-healthy-uplink.py`, which is expected to fail.
