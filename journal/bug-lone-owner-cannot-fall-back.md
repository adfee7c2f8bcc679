# An owner that has lost its standby cannot fall back after its forwarder's restart

**Found by** the model tester `site-fixes3`. It is open. It is the cost of [the fix for a reused number](bug-fallback-reuses-a-lost-number.md), which we keep.

**How it shows.** The standby is stopped, the controllers lose their quorum, the forwarder restarts, and the link shrinks. The site delivers 12,000 kbit/s on a link of 9,000 until the quorum is back.

**Cause.** A restarted forwarder's disk may be an old one, so the owner cannot rule out a fallback that the standby made and that viewers have heard. Only a commit can skip its numbers. Without that, a viewer could ignore its move for good.

**A lead.** `TableWitness.mostAgents` never falls. If the owner has read the forwarder's table since the standby left, it knows of every fallback that the standby made, and need not doubt. No fix has been tried.

**Test.** `tools/known-bugs/site/lone-owner-cannot-fall-back.py`, which is expected to fail.
