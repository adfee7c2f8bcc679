# A second reading and a test of one round trip

A model wrote this report. It wrote none of [the change](../one-round-trip.md) or of its tests. It read every check that changed between 0.7.0 (`c43c65e3`) and `db3757ea`, and tried to break the change on real processes.

## What it found

| Find | Evidence | What became of it |
|---|---|---|
| `whatif` and the preview of a network missed a viewer that had heard `ADMITTED`, if its owner was killed, paused or cut off at once. Removing its channel "parked nobody". | Wrong in each of four faults, also 5 s later. 0.7.0 was right in the two of them that were tried. | Mended in `045caec8`. All 77 answers were then right. |
| If the forwarder died just after a channel change was admitted, `why` gave the old channel as a confirmed place. | Two runs of two. 0.7.0 was right. | The same. |
| A driven switch had room for two groups, both watched. Two equals' joins of a third channel were stored, and the agent and the forwarder's disk were lost. With no cut, the joiners got pictures, and a watcher was still parked 15 s later. | One run of one. On the forwarder's own disk, the watchers stayed in four runs of four. | **Open.** The promises excused it. It is now a known issue, with a test. |
| The checker allowed a late raise at a plain takeover, if only an opening had been delivered since the forwarder's restart. | A made history got no finding. | Mended. After a spoiled disk the allowance still lasts until the next record, as the product's doubt does. |

## Verdicts on the changed checks

Only two readings of the promises could make a check weaker. After a forwarder's restart, a stored move may arrive late, and a stored request counts as made before what followed it.

### Not justified, and since taken back

- The promises said that a driven switch "parks by priority alone", which was a third reading.
- `NeverDroppedRule` spared an opening that put a non-member on the slate, if the forwarder showed it parked. That hid a fault in `ChainStep.source`.
- `OpeningRule` and `FreshRule` had the blind spot above.
- `JudgedOpeningsTest` lost its test that no delivered cut is taken back. It is back, and all three cases now demand a finding.
- Two sentences of the promises were untrue: one left out a cut-off site's forwarder, and one still told a viewer to ask anew. The move of five passages to [the page on double faults](../../docs/internals/double-faults.md) lost nothing.

### Weaker, and justified

| Check | Verdict |
|---|---|
| The raises that `ChainJudge`, `chain.pml`, `FreshTest` and `LateRecordsTest` allow | Each needs a restart and a stored raise. The first two also forbid one over a fallback. |
| `stored_on` in the outside check | It needs a kill of the forwarder and a report that carries the tier. It cannot see whether the raise was stored, and it also counts reports made while the forwarder was down. |
| `ChainJudge` takes an opening as a cut of the log's end | That follows from the second reading, and the replica's rule is unchanged. The new clause does not itself ask for a load below the base's. |
| Withdrawals in `OpeningTest`, `VoidingTest`, `OneCommitTest`, `FullSwitchTest` and the web players' tests | They demanded the opposite of the new rules. `RollingForwardTest` is as strict on the rest, though its cases of parking have only joins, where the old ones had channel changes too. |
| `DrainingGroupsTest`: a first swap's lead before its key frame, from 150 to 300 ms | Accepted. It bounds a cost, not a promise, and later swaps keep 150 ms. With the old bound all six cases fail, at 206 ms behind fast leave and 296 ms behind a slow switch. The fast cases' darkness went from 3,030 to 100 ms, and the slow ones are up to 150 ms worse, as [the journal says](../leave-time.md#the-fourth-choice-a-challenge). 300 ms leaves only 4 ms of slack, in simulated time. |
| `SlowSyncTest`: two p99s count from a request's sending, not from when it was due | Accepted. That leaves out the wait behind the same viewer's last request, but the longest wait from when it was due is still bounded, and more tightly. Its author says that 0.7.0 failed the old form in 8 of 40 seeds, which was not repeated here. |
| An inferred reading counts as a monitor's | It belongs to a new feature, and the checker's page lists it. The figure is the product's own word, and `InferenceRule` judges only early cuts and fallbacks. |
| `RecordedNightTest` allows a gap at each agent's death | The gap is a mended known issue, and the test demands exactly those. |
| CI no longer upgrades a running 0.5.0 | The design ends that support, and its data is still opened. The upgrade now waits for a fit, where it waited for a fallback. |
| `DeadTiersTest` spares the neighbour's channel | The test's planner now lowers that viewer onto rates that the fake switch would otherwise kill too. |
| `PhonePortTest`'s `HEAD` looks for a date, not a content type | The answer now comes from the call. No test of the relay checks a playlist's content type. |

### As strict or stricter

The checker, the outside check and the model lost their excuses for withdrawn requests and moves taken back. The fuzzer's judge no longer spares silent viewers. `RequestsTest`, `ReopeningTest` and `LongTailTest` lost the second commit's time, and six expected failures became assertions. A seventh is now the first reading.
The faster rules of priority and the verdicts by parts judge the same, by reading. `ClocksTest` and `WebPlayersTest` changed only their set-up. `PutOffHistoryTest` went with its feature. The other edits follow renamed classes or add cases. No script in `tools/limits` or `tools/rechecks` lost a line, and no seed changed.

## The runs

All nodes were real processes on loopback, with their data in memory. They shared three saturated cores, so a restart took up to 24 s, and **no limit of time was tested**.

**Questions just after `ADMITTED`.** One of five faults followed within milliseconds. Beside the finds above, the ledger listed the join as unconfirmed, a site's removal was refused, a stop stayed `pending`, and a retry was admitted again. The history had the join once.

**Every combination, once.** Requests were caught with their installs held, with their confirmations held, or just admitted. The owner lived, was paused, or was killed alone or with its standby. The forwarder ran on, or came back on its own, an old or an empty disk.
Those 45 rounds, and 16 repeats, had one controller and five fresh sites each. They held an equal's join, a `critical` join and a channel change before a cut, and joins before a stop and a revocation. Most cuts met a fallback.
Every request had one outcome, no refused one was delivered, no admitted one was lost, and no equal gave way to a request in doubt.
In one round, watchers had not heard of a cut 6 s after its delivery. They had joined under a second before their owner died, and it had only just restarted. Eight repeats did not show it, and it was not traced.

**Three random runs** had 17 sites, 230 viewers, three controllers and 17,000 requests. They had 21 such ambushes, and two also had failing controllers. An earlier tester's judge, which knows neither new reading, made 34 complaints.

| Complaints | Cause |
|---|---|
| 9 | The two readings: an opening raised, parked or placed a viewer by a stored step. Seven were traced, and two were judged by their faults alone. |
| 6 | The judge's own blind spots: two messages within a millisecond, a parked viewer's new priority, and requests in the same record as a raise |
| 19 | Not traced, and probably the lack of cores: 11 refusals as `FORWARDER_DOWN` about 3 s after its return, 3 as `OVERLOAD`, 4 late priorities and 1 late relief of a link |

One case shows what the second reading costs. A viewer's channel change was stored, and its later requests were refused while the forwarder was down. It was told that it still had its old channel, and 13 s after the first request it was moved to that one's.

## Not tried

Restores, a site's move to another forwarder, the Linux bridge, web players in the window, clocks, and an upgrade with a stored tail.
