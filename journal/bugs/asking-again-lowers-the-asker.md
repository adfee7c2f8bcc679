# A viewer that asked for the channel that it had was lowered

**Found by** the model tester `tester-decision-fixes`. One way came with the fix for reversals under surfing, and 0.4.0 has the other.

**How it showed.** A critical viewer repeated its request, and fell from 4,000 to 400 kbit/s for 5 to 7 s. Nobody got the room.

**Cause.** `Draft.seatFor` treated it as arriving, so it started from its lowest tier. It then lost its tier to the going price, or, since that fix, if the tier ended in the last 3% at a restless site.
The fuzzer made such requests all the time, but its oracle judged no move of an asker. With that rule added, 340 of its 2,500 usual seeds fail on the old code.

**Fix.** Such a request starts on the ledger's tier, if that is an option under the request's own link and device. It may still be offered more. A parked viewer arrives as before, so it is never admitted to the slate.

**The same mistake elsewhere.**

- On a shared line, the agent gave the asker only what its mates left, less headroom. On real processes, a critical screen fell from 4,000 to 600 on a line of 8,500 that carried both screens. It now keeps what it holds.
- The opposite: a request that crossed a lowering for the viewer's link carried the old tier as an unproven ceiling, and got it back. An unproven ceiling is now no way up, like a missing one.

**A fix that failed.** My first seat had a held tier but no slot, since I had `RecordWriter` take "no slot" to mean "rests on the request's reports". `Consolidation` takes a held tier to mean that there is a slot, and threw when the request shared a record with a review.
All unit tests, the fuzzer's usual seeds and the real scripts passed with that. Only fresh seeds found it, before it landed.

**Left.** If a raise is on its way and the request's reports do not reach it, the asker still starts from its cheapest tier. That needs the link to fall within one round trip of the raise.

**Cost.** None was measured: `compare` makes no such requests.

**Tests.** `RepeatedChannelTest`, `SharedLineTest.aScreenThatAsksAgainKeepsWhatItHolds` and `PriorityOracle.judgeRepeatedChannel`. The tester's two scripts passed on real processes, and are deleted.
