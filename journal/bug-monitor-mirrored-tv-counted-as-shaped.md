# Mirrored TV is counted as shaped

**Found by** the `wire-fixes` tester, a model. It is open, and no fix has been tried.

`ShaperLayout.filtered` takes a match-all mirror to leave the packet to the next filter. The kernel ends the search at every verdict but `continue`. The tester proposes reading the last action's verdict. 0.4.0 has it too.

**Test.** `monitor-mirrored-tv-counted-as-shaped.py` in `tools/known-bugs`, which is expected to fail.
