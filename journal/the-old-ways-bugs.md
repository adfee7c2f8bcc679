# The old way's bugs, played on the chain

Ten wrong answers of 0.6.0 (KB56 to KB65) needed controllers that plan, and were meant to end with them. This is where each case stands. I matched the tests by reading, and CI runs them.

| Id | The case | On the chain |
|---|---|---|
| KB56 | Starved controllers | **Open.** `starved-controllers-break-priority.py` has no `durable` finding now, but had 791 of `priority` and 12 of `budget` in the run that I read. Those that it prints are all waits for a raise, or for the end of a cut, that could not be stored. |
| KB57 | A lost table's mend undoes a raise | `ReopeningTest.aSiteThatHasLostItsDiskAndItsAgentGetsEveryTierBackUnmeasured`. The last moments' raises [are still taken back](what-no-opening-can-know.md). |
| KB58 | Requests after a return to restored controllers | `ReturnAfterRestoreTest` |
| KB59 | A site of 50,000 on a link of 10 Mbit/s | See below. |
| KB60 | A leader's slow clock keeps room | `HoldClockTest.soItIsUnderANewLeaderWithASlowClock` |
| KB61 | An older ticket regains its priority | `TwoTicketsTest.aNewOwnerThatHearsOnlyTheOlderTicketKeepsThePriority`. The ticket's term is in the ledger now. |
| KB62 | Counts beside a dead forwarder | `DeadForwarderCountsTest.restartedControllersCountThemAsParkedToo` |
| KB63 | `why --at` gives an undelivered move | `RecordedEventsTest.aCutOffIsNotedAndMovesNobody`. The history sees only delivered records. |
| KB64 | A stalled leader refuses `critical` | `RequestStormTest.aStalledLeaderRefusesNobodyAndAHighPriorityOvertakesThoseNotYetPlanned` |
| KB65 | A request crosses a raise | `LateRecordsTest.aRequestThatCrossesARaiseKeepsItsTier` |

**KB59** had stayed among the known issues only because nobody had played it. Its tester's script looks from 15 to 35 s after the cut and allows 5 s, and the longest wait there was 111 ms.
That would miss a stall at the cut itself, so I ran a copy that looks at the first 20 s and allows 2. The longest wait was 875 ms, and the agent sent 0.2 Mbit/s. Each is one run on four cores. A cut travels as rules now, and no table follows it.
