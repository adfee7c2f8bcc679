# A channel change skipped the line's free premium row

**Found by** the `boxes` tester, a model, with `join-skips-free-premium-row.py`.

**How it showed.** The line's only box kept the basic row, and a cut parked it before a standard neighbour.

**Cause.** A row whose session went on was preferred to the first free one.

**Fix.** It is preferred only if it has the first one's priority and device.

**Test.** `UnusualBoxesTest.aChannelChangeTakesAFreeRowThatComesFirst`.
