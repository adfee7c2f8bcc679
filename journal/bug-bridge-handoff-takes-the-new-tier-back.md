# A handoff takes the new tier back

**Found by** the `wire-fixes` tester, a model. It is open, and no fix has been tried.

After one late key frame the clock counts as uneven, so a move that begins under 100 ms before a key frame gets a handoff. The receiver takes that key frame, the forwarder ignores it, and at 1.7 s the port goes back to the old tier. It came with the fix for scene cuts. The tester proposes adding the entry only when the viewer is told.

**Test.** `bridge-handoff-takes-the-new-tier-back.py` in `tools/known-bugs`, which is expected to fail.
