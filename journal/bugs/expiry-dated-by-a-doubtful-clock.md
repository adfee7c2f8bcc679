# An expiry was dated by a clock in doubt

**Found by** reading, by the fixer of [one agreed time](../one-agreed-time.md) and by the tester `porter`, both models.

**How it showed.** Two controllers restart while the third is down, and one clock is fast. A timed budget counted from the faster clock and ended by the slower, so it lasted too long by their difference. And just after a sleep that stopped its monotonic clock, a controller counted from the time before the sleep, so a budget could end at once.

**Cause.** Tickets already waited for a time that two clocks bear out, but no other date did. That rule had a hole too: readings from before a sleep are counted on by the same stopped clock as the kept time, and so seemed to confirm it.

**A fix that was worse, and was reverted.** In a2f68a54, a call with an expiry waited for such a time as a ticket does, and got 503 after 3 s. The tester `clerk`, a model, showed two new faults on real processes. A live poller's lapsing reading could not be renewed but still ran out, so 48 Mbit/s went onto a link of 10 (clerk-1). And the waiting calls took the places of plain cuts, which got 429 (clerk-2). A cut that lasts too long is the safe error, and a refused one is not.

**What stays.** `ClusterClock.isBorneOut` ignores readings that were taken before the wall clock ran ahead of the monotonic one, so no ticket is dated from before a sleep. `ClusterClockTest.afterASleepItVouchesForNoTimeFromBeforeIt` was seen to fail without that.

**What was left open.** Both cases of budgets became expected failures in `ClusterClockTest`, on simulated time. They replace the fix's test on real time, which demanded the refusal.

**Left to try.** Take the call, and have the leader date it anew once the time is known, or end it by its own monotonic clock.

**The sleep, mended.** `ClusterClock.latestMs` now adds the wall clock's leap over the monotonic one until another controller is heard, and then takes the later time that this clock and one other show. No call waits. The price is that a clock which is set ahead looks the same until that next reading, a second at most while the controller is in touch, so a budget made then lasts too long. That is the safe error, and is an expected failure beside `soDoesOneThatBeginsJustAfterASleep`. Having the leader wait for the reading would have delayed a cut.
