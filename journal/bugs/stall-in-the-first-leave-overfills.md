# A stream that stalls during the first leave overfills the uplink

**Found by** the project's own tests (KB43). It is mended, **except at a switch that loses fast leave while the forwarder runs**.

**How it shows.** Behind a switch without fast leave, a full site leaves a group that stalls just then. It joins the next one, the old one returns, and the uplink carries both for the rest of the switch's 2 s.

**Cause.** Until it had measured a leave, the forwarder took silence for the end. [The earlier designs](../leave-time.md) tell why.

**Fix.** `LeaveTime` starts at 3 s, and one slow leave ends its trust in fast leave. A group that was silent before it was left counts for the whole time too, since it may return. A site with one group has nothing else to show that its uplink lives, so it takes two leaves that look fast, one after the other.

**Cost.** Without `--leave-ms`, a move that needs the room is dark for 3 s until the first leave after a start has been measured. Any leave serves, so a busy site is done within seconds, while a quiet one pays at its first cut.
The lab's video runs, the multicast guide, `bridge-swap-meets-key-frame.py`, `dead-tier-is-left.py --full` and `DeadTiersTest` all have a switch with fast leave and measure just that first move. They now state `--leave-ms 0`, and keep their limits.

**What is left.** A switch that has shown fast leave is trusted until a leave shows otherwise, and `DrainingGroupsTest.norOneJustAfterTheSwitchHasLostFastLeave` expects that failure. A stall that begins with the first leave and outlasts it also passes for fast leave, so a second stall overfills. `norOneAfterAStallThatOutlastedTheFirstLeave` expects that.
Never trusting a measurement closes both. That was the first design, which darkened every cut for 3 s.

**Should a measured fast leave be trusted at all?** The next `wire` fixer, a model, kept the trust, and built no other fix. Both bugs are open, and neither is a limit.

| Way | Verdict, on paper |
|---|---|
| Never trust it | It is safe, and deletes half of `LeaveTime`. But every cut, swap and channel change at a full site is then dark for 3 s with no fault at all, for users of 0.6.0 who gave no flag. Three tests forbid that. Each open bug takes a slow switch and a stall at just a leave, and one takes two. |
| Demand several fast leaves | It makes the second bug rarer, leaves the first, and multiplies the dark moves after each start. |
| Take the switch's second query for a left group as proof that it is slow | It would mend the second bug behind switches that ask, and is the lead to try. It comes a second too late for the first. |

`byDefaultASwapAtAFullSiteIsDarkOnlyUntilALeaveIsMeasured` bounds the default's cost, on simulated time. Behind fast leave, the first swap is dark for under 3.03 s and the next for under 20 ms. Behind a switch that takes 2 s, it is 1.03 s and 80 ms. Each still meets its key frame.

**Later,** [a challenge](../leave-time.md#the-fourth-choice-a-challenge) ended both the second bug and the 3 s behind fast leave.

**Tests.** `DrainingGroupsTest.norDoesOneDuringANewForwardersFirstLeave` was the expected failure. `tools/rechecks/stalled-group-overfills-nothing.py` judges the packets behind a real bridge.
Without the fix, it showed both groups for 1.2 s.
