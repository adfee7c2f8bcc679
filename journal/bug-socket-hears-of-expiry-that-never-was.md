# A socket player that never watched hears that its session expired

**Found by** the `player-fixes` tester, a model. It is open, and no fix has been tried.

A player of 0.4.0 that reports before it tunes gets `ended`. The agent cannot tell it from one that slept, unless the hello gives `after`. It came with the fix that tells a socket of its expiry.

**Test.** `socket-hears-of-expiry-that-never-was.py` in `tools/known-bugs`, which is expected to fail.
