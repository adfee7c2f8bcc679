# Joins that reached a new owner before its opening passed a line's limit

**Found by** the tester `ordeal`, a model, as ordeal-2.

**How it showed.** The owner and the forwarder died while refused screens kept asking. Their line ended with 84 screens, where 64 are allowed.

**Cause.** As with [a revocation](revoked-viewer-joins-after-not-watching.md), a request was judged only as it arrived. A new owner knows no lines until it has caught up, so the request passed, and then waited for the opening.

**Fix.** Once it has entered the members in their lines, the new owner judges the waiting requests again, in their order. Judging each as it starts would not do, since a survey in between enters all that wait. The fix costs nothing.

**Test.** `CrowdedLineTest.soIsOneThatAsksANewAgentBeforeThatHasOpenedTheSite`, which was seen to fail without the fix.

**A second fix** was made at the same time, and taken out again. It counted a line's members and the requests under way just before each join was planned. Its test stays, as `joinsThatReachANewOwnerBeforeItsOpeningFindTheLineFull`.
