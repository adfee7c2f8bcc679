# Every renewal of a certificate made the standby take over

**Found by** the `upkeep` tester, a model (`renewal-fails-over-to-the-standby.py`).

**How it showed.** `keys renew` for an owner raised `agent_takeover` every time, on idle cores. In a capture the pulses stopped for 133 ms.

**Cause.** The first dial after a renewal built both TLS contexts, on the loop of the link that was dialled. The pulses' own link is redialled too, and the pulses share that loop. Every dial also read three key files there, so a slow disk could have done the same.

**Fix.** A dial gets its context on the thread that looks the name up, before it goes to the loop. [More patience](collector-pause-costs-the-site.md) would have hidden this by itself, but a lane's loop should not stand still for a renewal either.

**Test.** `RealPlatformTest.aLoopThatDialsDoesNotWaitForTheKeys` holds the keys' lock during a dial, and expects the loop to run on. The fix costs nothing.
