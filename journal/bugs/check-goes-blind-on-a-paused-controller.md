# The independent check went blind on a paused controller

**Found by** the `record` tester, a model (record-6).

**How it showed.** Two of six seeds failed with "a fallback was in no ledger" for 5 to 14 s, though the cut had been answered `in_force` within 50 ms.

**Cause.** Each site had one reader, which asked a random controller. A paused one kept it waiting for 5 s, often several times in a row, and the check counted that against the product.

**Fix.** Each controller has a reader of its own. Together they read as often as the one did.

**Test.** None of its own. The part `controllers` pauses controllers under cuts.

**Cost.** None. It was a lead for the refused CI run, but [that had another cause](ride-takes-a-claims-room.md).
