# A late budget call without a sequence undid a confirmed cut

**Found by** a model tester. It stood in the manual as a limit, with the advice to number every call.

**Cause.** Such a call takes the turn after its source's newest declaration when it arrives. Nothing said when it had been sent.

**Fix.** A call is sent no earlier than its connection's opening or last answer. The API passes that age to the replicas, and each compares it with when it first heard the source's newest declaration. Both spans are on one monotonic clock each. If the call may be the older, and would raise, withdraw, shorten or replan that declaration, it is `superseded`. Readings are treated alike.

A caller that waits for each answer, on one connection or on new ones, is never in doubt, since the leader heard its last call before that was answered. The first version let any replica voice the doubt. By reading, a follower that runs late could then have superseded a plain caller, so it now leaves that answer to the leader.

| Option | Why not |
|---|---|
| Demand a `sequence` | It breaks every plain `curl`. |
| Compare with the declaration's time of day | A plain caller's margin is one commit, and controllers' clocks may differ by a second. It remains only for a replica that never heard the declaration. |
| Redirect a doubtful call to itself, as the relay does | A `curl -L` that hangs while its operator cuts from another terminal would follow it, and undo the cut. |
| Close the connection after each such call | It costs a handshake, and makes a pool take an older connection, which is then in doubt. |
| Refuse a doubtful cut too | It is most often new, and the link may need it. |

These were weighed on paper.

**What stays.** A caller with several open connections may be told `superseded` for a new raise, and must send it again. A late call that cuts deeper is taken. A delay before the connection is opened, as in a proxy, cannot be seen. Nor can a cut that follows the connection's last answer by less than the jitter between the controllers.

**Test.** `AbandonedCallTest.aHeldUpCallWithoutASequenceEasesNoCutThatHasPassedItUntilItIsSentAgain`, and `aPlainCallerIsNeverTakenForALateOne` for the other side.
