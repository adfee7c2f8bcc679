# Judging the checks

A model that listed the known bugs of 0.6.0 named 37 checks that could not fail, had been changed since 0.5.0, or failed now and then. The `reader`, a model that had changed none of them, judged each as it now stands, and then the changes since 0.6.0.

**Method.** I compared each test with its text in 0.5.0, and not with the last release, since a loosening can take two steps. I listed the names of test methods that no longer exist anywhere, which tells a moved test from a lost one. Where a workload had changed, I put the old one back and ran it.
I ran no real processes, so verdicts on those tests rest on reading.

**Held back.** Work that is marked so had not been linted or run on the newest code when its reader wrote this. It has since been merged.

## Gaps and allowances

| Id | Verdict | Why |
|---|---|---|
| KC1 | Mended | There is one way of planning, so every test on real processes runs it. |
| KC2 | Mended | `SlowSyncTest` has no expected failure, and demands two syncs of eight seeds behind a slow forwarder. |
| KC3 | Mended | A script passes only with exit code 1 and the rig's `BUG:` line. |
| KC4 | Mended in part | [The 5 s are gone](bugs/checker-excuses-lines.md), and `PortRule` judges joins on a port with a rate. Still open: nothing judges a request on a line without one, and one paced screen unbounds such a line. |
| KC5 | Answered | [The manual](../docs/internals/checker.md) now gives each allowance with its reason. `AllowancesTest` plants a fault just beyond the unseen cut, the unseen raise and the lease. |
| KC6 | Mended | `RecordDates` is deleted. `ChainRecordsTest.aLateRecordIsExcusedByAFaultAndNotByItsOwnTimeOfDay` guards that. |
| KC7 | Open in part | CI plays the outside check's `restarts`, two upgrades and the short run. It plays none of the five long parts, and no script of `tools/rechecks`. |
| KC8 | Mended | `OpenBug.breaks` takes one assertion, and the mark for a whole test is deleted. |
| KC9 | Mended in part | The outside check judges loaded upgrades from 0.5.0 and 0.6.0 in CI. The first seeds of `tight` and `long` pass, and their rows in `SimulationTest` are held back. `cluster-changes.sh` and `random_faults.py` are still outside CI. |
| KC10 | Open in part | `SampleRule` stands in for `StorageRule` on real processes. Whom a snapshot, or a real opening after a forwarder's restart, lowers or parks is still not judged. `AllowancesTest` shows what is found there: an unmeasured raise at once, and a needless lowering if it lasts. |
| KC11 | Open in part | Charges have planted faults in `ChargedTierRunTest`. With `RequestOrders` switched off, two stories of `RaisingTest` fail. No scenario disables a tier or slews a forwarder's clock. |
| KC12 | Open | [Scripted tests catch 38 of the 39](the-site-writes-its-records.md#do-the-tests-bite), and the fuzzer the last. Nobody has taken conditions out of today's rules, or played the simulation against its miss again. |
| KC13 | Mended in part | `RealDiskTest`, `ReleasedDataIT` and the scripts of `tools/limits` have since been given the real disk. Slow syncs and power cuts are still met only on the simulated one, since a real disk has neither on demand. |
| KC14 | Mended in part | The NAT and the old forwarder's disk became expected failures again. Two old disks [have no fix](limits.md), so that script rightly uses one. The other script allowed 30 s, and has since been given the checker's 5. |
| KC15 | Answered | `FallbackRule` judges that delivery, with 500 ms in place of 2 s, and lets it only lower. `AllowancesTest` hides a join behind an early cut, and it is found. |
| KC16 | Answered | The check no longer asks who plans. Its README now states the wider reckoning of a refusal, which `FreeChangeTest` holds the planner to. `390fb69d` narrowed that excuse, and did not widen it. |

**Why the allowances of KC5 and KC15 stay.** I judged 606 fresh seeds of `default`, `fallback`, `lines`, `restore` and `tight` a second time with all of them off, and no seed needed any. That is too few to delete them.
As a control, the stories of the unseen cut and the lease fail with those switches. That of the unseen raise does not, so the experiment says little about it.
Each describes something that a right product does, and that of KC15 was added for one rare seed. Without them the checker would fail right runs now and then, real ones included. So each got a stated reason in place of removal.

## Tests that changed since 0.5.0

| Id | Verdict | Why |
|---|---|---|
| KC17 | Answered | Half a sync was possible only by acting on a declaration that was not committed, which was a wrong answer. Three nominal syncs are two of the longest. A link's cut keeps its half. |
| KC18 | Mended in part | A cut keeps its 200 ms, and `LateRecordsTest` demands them of a move for the line again, as an expected failure. The case of a predecessor's raise had lost its standby. It passes with one, for a kill, a pause and a power loss, and is held back. |
| KC19 | Mended | `soItDoesWhenAMoveComesWithTheRequest` has the old timing, and passes. |
| KC20 | Answered | A new agent has no address for a silent viewer once the only agent and the forwarder's disk are gone, so the old demand could not be met. The script also stopped demanding a tier of the ladder, which has since been put back. |
| KC21 | Answered | A token bucket passes its burst on top of its rate, so the lab's link was wider than its monitor said. The assertion is the same, and 0.5.0 had that 1% by accident. But a counter behind a shaper cannot show an excess over the link's rate, so only the tables prove that part of `budget`. |
| KC22 | Answered | A new forwarder joins only once the old group has fallen silent, which takes [up to 3 s](../docs/internals/site.md). A sleep of just that long is a race. The guide has since been changed to wait with `until`. |
| KC23 | Answered | An opening is a new step, and nothing writes a `stamp` now. The test instead demands that every number rises. |
| KC24 | Answered, and the product does less | 0.5.0 raised a paced viewer under a lasting upstream loss of 2% or more. Now it stays where it is, [on purpose](measured-upstream-loss.md), and `whileItsStreamOverflowsUpstreamItKeepsItsTier` demands that. The manual had not said so, and now does. The other cases are as strict or stricter. |
| KC25 | Answered | A silent group gets up to 5 s, so that a still picture raises no alarm, and a new test demands that. Every case of bursts has a successor in `DrainingGroupsTest`. Two expected failures about key frames became stated limits. |
| KC26 | Answered | The raise is still held until its deadline, and the expected failure shows the same bug. A passing test now bounds the harm. |
| KC27 | Answered | Two workloads had changed, and not one. With the old ones neither planted bug was found, but neither had taken effect. A cut travels as rules, so there is no change to turn into an eviction. And the forwarder refused a cut without its declaration, after which an opening brought it. If that bug spoils the opening too, it is found in the old dip. That case is held back. |
| KC28 | Answered | A controller of a larger cluster is refused without a peer, which is a fix by prevention, and has tests. |
| KC29 | Answered | An opening takes an epoch and renumbers everyone. The tests count epochs exactly, and now also ask who owns the site. |
| KC30 | Answered | `aStandbyMakesOneOverATableThatTheOwnerHasSinceVouchedFor` had been dropped. It passes if records are withheld only once the site has opened again, and is held back. The other lost cases are of mends, or [have successors](the-agents-tests-on-the-chain.md). Those of tickets and silence follow [new](the-newest-ticket.md) [rules](silence-needs-a-witness.md). |
| KC31 | Open | `ReturnAfterRestoreTest` ignores every finding but one kind, and leaves out its plot's own seed. It passes with that seed and with no finding allowed, and that form is held back. `HoldClockTest` has the slow leader. |
| KC32 | Answered | These are stricter. |

## Tests that fail now and then

| Id | Verdict | Why |
|---|---|---|
| KC33 | Open in part | It has 14 cores in CI, and a reader for each controller. The agent's stall of 1.8 s is not traced. A spoiled run of the upgrades or of `restarts` counts as a pass in CI. |
| KC34 | Answered, on a likely cause | [A collector's pause](bugs/collector-pause-costs-the-site.md) cost the site, and a standby now waits 500 ms. The test itself was never made to fail. |
| KC35 | Answered | See KC21 and KC22. |
| KC36 | Mended | Every script must show its bug. Only those in `races.txt` get three tries. |
| KC37 | Open in part | The likely cause is fixed and has a test. [Six later wakes](runs-of-0.7.0.md) on real processes broke no promise, but the lab doubted them all, and a fault of one in five survives six runs a quarter of the time. |

## Changes since 0.6.0

| Change | Verdict |
|---|---|
| `MendFeed`, `RecordDates` and `MendTimes` are deleted; `Commit`, `ChainFeed` and `FreshRule` | Stricter. Only excuses went, and only an opening may now take a cut back. |
| `CommitFeed` takes an install without records for a snapshot | Sound. It judges less of it, but `VoidRule` reports the install itself. |
| `DeclaredRule` and `ChainJudge` let a stored cut stay above a newer limit | Looser, and sound. It may only lower, and holding it back would leave the site higher. |
| `CarriedLimit`, and the outside check's `_standing` | Looser, and sound. Handoffs use the old budget only before a planned cut starts. |
| `RequestOrders` spares requests that take no room; `Refusals` ends a claim at the next request | Looser, by the promise's own words. The first now judges single requests too. |
| The outside check's `fresh`, `durable`, `never_dropped`, `standby` and `recovery` | Stricter, except that a bad disk may date from the start of the last connection, which is sound. |
| Its `_is_displaced`, `is_plain`, and what it forgets of an earlier release | Looser, sound, and stated in its README. Priority beside a reserve is judged only by the checker. |
| `fleet.py` leaves the broken machine's restarts out | Sound. That machine restarts by itself, and the playbook must report no change. |
| `chain.pml` excuses a refill after two lost disks | An open bug, with a search that expects it. |
| `LossModelTest` went from three sources to two, of which one numbers its calls | Narrower, with no reason given. The old workload passes, and its return is held back. |
| `BoxesTest` allows any request to be repeated | Too wide. A relay without notes does ask again, but the leave and the abandoned join must come once. They do, and that assertion is held back. |
| `SettingsGateTest`, `PutOffChangeTest`, `UplinkLossTest` and the sleep in `LateRecordsTest` gave up an expected failure | Sound. In each, two histories look alike to the node, or the demand broke another promise. |
| `LapsedClaimsTest` lost its expected failure, with no successor | The limit is stated, but nothing bounds it. A test for that is held back, and has never run. |
| A refusal for `max_groups` is allowed under any budget, as `CONSOLIDATION` | [The rule changed](bugs/basic-join-takes-a-critical-group.md), and the checker went blind unnoticed, since it read only refusals for `BUDGET` and `PRIORITY`. `GroupsRule` judges them loosely. It passes its stories but has met no simulation, and is held back. |
| `FreshRule` lets a silent screen be lowered for its port | Looser, and sound. A declared rate is no measurement, and the line must be full. |
| `LinuxBridgeIT`, `WebPlayersTest`, `VoidingTest`, `CuttingTest`, `EndedTicketsTest`, `KeptHistoryTest`, `SharedLineTest`, `DrivenPlaneTest` | As strict. They had asserted the bug, or follow a new mechanism. |

## A failing seed

One of the 606 seeds [failed with every allowance on](bugs/delivered-request-is-refused-after-an-old-disk.md).

## Wrong guesses

- I took a planted bug that passed in its old workload for a blind checker. Printing what was tampered with showed that the bug had never taken effect. A planted bug should first be seen to do harm.
- `RestartsTest.soIsOneThatWasMovedBeforeTheRestart` had vanished, and still failed when I put it back. But [its bug was mended elsewhere](bugs/why-hides-a-viewer-that-cannot-be-told.md), in `why`.
- A comment in `PriorityRule` says that a parking is judged even in a net effect. My planted parking passed, since that code is never reached for one.

## Changes since `98b43b4c`

These are the verdicts of a second reader, a model that wrote none of the changes and ran nothing.

| A row that left the known issues | Verdict |
|---|---|
| A lost raise, a lost fallback, stored records that are carried out, a delivered request that is refused | [Put back](what-no-opening-can-know.md#why-all-five-are-known-issues-again). Their tests had come to demand the wrong answer. |
| [The first leave](leave-time.md), [the probe's loan](bugs/lent-room-is-overfilled.md), [a home behind a rate](bugs/rate-switches-off-the-reports.md) | Put back. Each has a fix that waits or refuses. The new bounds are worth keeping beside the expected failures. |
| A lone owner makes no fallback | A limit. Waiting is the safe side, and the fifth promise asks for it. |
| A NAT hides the new owner | A limit. No datagram of the site's can pass. |
| An admission took a waiting viewer's room | Closed on evidence, not proof. That planner is gone, and the checker finds the planted fault. |
| A paced viewer lost 1.2 s | No bug. A recorded stall of the sender explains most of it. |
| A site of 50,000 on 10 Mbit/s | Gone with the mends, by two runs. |

| Change | Verdict |
|---|---|
| `ChainJudge` | Stricter. An opening must be stored even with an early cut, and both halves are judged. |
| `ForcedPlaces` | A new demand, and an excuse that is too wide. A viewer that joins while the lowest tier is out owns no tier, whatever it reports, so its needless lowering to that tier would pass. The cap should apply only while no report shows room. |
| `OpeningTest.itIsRefusedOnlyIfItNoLongerFits…` | Easier. It dropped `refusesEarlierRequests`, under which the test before it has a join refused that fits. |
| `priority-on-ports-and-groups.py` | Looser for the narrow home, which may now overflow twice more. That is the open row. |
| `RetiredSealsTest` | Sound. Two restores in a row now need an option, and the rest stays an expected failure. |
| `OffersTest`, `StoredPortsTest`, `RestoreIT`, `KeptCatalogTest` | Sound. Sites now refuse a second `init`, and the demands moved to `restore --network`. |
| `LostDeclarationsTest`, `RegroupingTest`, `LateRecordsTest`, `KeptHistoryTest`, `ClusterClockTest`, `RelayRig`, `ScriptedAgent` | Sound. The set-ups follow what real nodes now do, and the demands stay. |
| `DrivenPlaneTest`, `DrivenSwitchTest`, `RealNetworkIT`, `tools/limits`, `tools/lanes` | As strict, or stricter. |
| `WebReportsTest` | Stricter for reports and a late tune. A watcher's tune on an idle connection need no longer be measured, which is sound, since its report may be over 5 s old. |

The lead then restored the expected failures of the seven rows, and made `ForcedPlaces` excuse no lowering of a viewer whose reports show room.
