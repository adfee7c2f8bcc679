# Finds of "bailiff" (runs at fa7fcb73; reading of 45203f0f..07259f0c)

**No find.** I had three minutes of machine before CI, at a load average of 28 to 39, so the runs are few.
Run a script as `./go SCRIPT [--control]`. They use ordeal's `rig.py` and `wit.py`.

## Covered without a find
Ten restarts of a forwarder, one run each, with three UDP viewers. The only check is that all three are delivered again.
| Script | Case | Delivered, after the restarted nodes were ready |
|---|---|---|
| `matrix.py` | kept disk: cut off; the controller deaf to both agents; owner cut off and standby unheard | 0.5 to 0.7 s |
| | empty disk, cut off; the same with the owner restarted | 0.6 s; 4.0 s |
| | kept disk, both agents restarted: deaf controller; cut off | 3.6 s; 5.7 s (documented: 3 s; the machine was crowded) |
| `quorum.py` | two of three controllers dead, forwarder and only agent restarted | 4.6 s |
| `cut-off-site-stays-dark.py` (a failed guess) | cut off, reading below the load, owner dead, empty disk; and its control | 1.8 s; 1.9 s |

**Only read, never run:** openings that ask viewers, the second commit, waiting requests, tickets, hold-downs, epochs, agreed time, ports and lines.
**Not examined:** stored link readings (only their documentation), and tests outside core, agent, forwarder, checker, lab and tools/rechecks. There was no random run under load.

## Second reader
These verdicts come from the diffs; I ran none of the tests. I found no plain excuse. One test is weaker than its reason needs.

### Weaker than needed
- **`AgentFailoverTest.aTakeoverMovesNobodyAtASettledSite`** went from `isEmpty()` to `isSubsetOf(the run without a takeover)`. Its items are strings "channel C from A to B", and `isSubsetOf` ignores how often one occurs. So a takeover may move any number of viewers that way, where the journal says "just the moves of that run". Compare them as multisets.

### Checker rules
| Change | Verdict |
|---|---|
| `RequestEffects`, `ChainFeed.takeBackUnheard`, `mayHaveLostUnheard`: an opening may undo an unheard delivery | Fair cost. It needs a spoiled or full disk, nothing heard and no final answer. `JudgedOpeningsTest` has the heard and kept-disk edges. |
| `outside-check` `_was_withdrawn` | Fair cost, with the same three conditions. But nothing was added to tools/outside-check that shows it still fails when one is missing. |
| `FreshRule.staysAsDelivered` | Fair: only for the very place that is delivered, and its edge is tested. |
| `PriorityRule.keptKbps` | Stricter: a heard raise must stand. So `LoweringTest`'s `deliversUntold` is right. |
| `RunCoverage.overstayed` counts from the last change of owner | Fair cost of never expiring early; both edges are tested. No bound is left at a site whose owner changes every 260 s, as promises.md says. |
| `LineMates`: paced screens may give way unless a probe showed three times their load | Looser, stated in checker.md, and derived from the headrooms. Fair, but wide: a needless lowering inside that factor goes unseen. |
| `LineMates`: a named port with a rate is held to reports too | Follows the changed promise, below. |
| `LineMates`: `missedAll() && !pacedAlike` | Fair: a late reporter had more right than a prompt one. |

### Tests
| Change | Verdict |
|---|---|
| `OpeningTest`, `VoidingTest`, `ModelDesk`: withdrawals | Stricter on the whole. The expected failures are narrowed to silent viewers, and are in the README. |
| `RequestsTest`, `ReopeningTest`, `LateRecordsTest`, `LongTailTest`, `SlowSyncTest` | Fair cost: the old limit holds for the delivery, and the answer gets one more commit. |
| `LoneAgentTest`, `OwnerSuccessionTest`: silence no longer adds up | Fair cost; both bounds are still asserted. |
| `OwnerSuccessionTest`: `FORWARDER_DOWN` may take 8 s; `StaleStandbyTest`: 2 s became 10 s | Fair costs in time. The first still demands an answer in 2 s. |
| `LapsedClaimsTest.aRestartedAgentCountsAnotherFifteenSecondsAndNoMore` is deleted | As strict: `aLoneAgentsRestartBeginsTheCountAnewAndAddsNothingToIt` has the same body. journal/bugs/new-agent-prolongs-a-claim.md:27 still names the deleted one. |
| `OldForwarderDiskTest`, `SurvivingGroupsTest`, `MulticastPlaneTest`, `ForwarderFallbackTest`, `SiteRelaysTest` | As strict or stricter. |
| `FallbackSafeguardsTest`: holdings are empty | As strict, since a new fallback releases the table. Its `noneMatch` also passes on an empty table. |
| `PlantedBugTest`, `PlantedChainBugTest` | As strict: the same findings are demanded. |
| `LinePriorityTest` (two cases deleted), `SharedLineTest`, `ScriptedSite` | Fair: they tested `JointOverflow`, which is gone. Two expected failures became assertions. |
| `DeadTiersTest` (420 to 2,900 ms at a full site), `DrainingGroupsTest` | Fair cost: stricter on overfilling, slower in darkness. |
| `dead-tier-is-left.py --full` (500 to 3,500 ms) and `bridge-swap-meets-key-frame.py`, both now with `leave_ms=0` | Fair cost, but they left the default settings. Neither now bounds the default's darkness (up to 12 s, and 3 s after each start) on real packets. |
| `KeyringTest` (silences), `priority-on-ports-and-groups.py` | The feature is gone; stricter. |

### Promises
| Change | Verdict |
|---|---|
| A restarted forwarder waits without limit; a site without an agent is dark after a reboot | Fair by "a fault may cost time", and in the changelog. It does weaken A3 and B3a, and a plain reboot is far commoner than an old disk. |
| The 260 s start again at each change of owner (A4) | Fair cost. |
| Openings guess for silent viewers; a withdrawn request is `PENDING` with `AGENT_CHANGED` | Narrower than the old limit, and listed as open bugs. |
| Screens that name a rated port are one home of at most 64 | Fair cost, but **it breaks S5**: 0.6.0's damping.md let several homes name `pon3`. They now share one line's reports, and the 65th gets `LINE_FULL`. The changelog has the step, and tickets must be reissued first. |
| No handoff on any shared line; 3 s assumed after each start; a dead tier at a full site | Fair costs, all documented. |

## Leads (by reading; none was shown)
- `CatchUp.newestHeardOf` never falls. If an agent names a later table and dies before its refill, or a standby holds its table back for a declaration, a cut-off site stays dark until the controllers return. internals/site.md says so, but promises.md says that it "delivers the latest table that the forwarder or an agent in reach has".
- `WebProtocolAdapter.takeAbandoned` drops any abandoned tune or leave for 2 s *after* a pause. players.md says only "while the agent was paused".
- A cut between a join's delivery and its second commit can park the joiner, whose first news is then `ADMITTED` with no group (G12).
- A former owner keeps `LINE_LOAD_KBPS` and has no reports, so as a standby it may count a `SHARED_PORT` move as a drop (`LinkFilter.moved`), and now hand that back as a hold-down.
- `HttpExchange.needsNewTune` leaves out leaves. After a restore, `verdictOnInherited` can answer a leave `PENDING` with `AGENT_CHANGED` at every repeat, and players.md gives the advice for that reason only under 409.
