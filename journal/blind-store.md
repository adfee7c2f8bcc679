# The blind store: a patch that is not yet landed

`blind-store.patch` makes every replica keep a site as bytes, and no ledger. It works end to end. It was not landed, because it came too late for the whole of CI and for an independent test, and because of the open points below. It is a model's work.

```sh
git apply --3way journal/unlanded/blind-store.patch
./mvnw clean   # some generated classes go away
```

## The design, and where it departs from the plan

The plan had the owner write snapshots, the leader check each off its loop and log a verdict, and the history's process keep the stories and an index of viewers. The patch has none of that. **Each replica folds its own bytes.**

1. `ChainKeeper` checks a step by [its counts](counts-beside-each-step.md), and keeps it in `StoredTail`. Once delivered, it is appended to the pages of `SiteBytes`.
2. `Rebuild`, in `core`, makes the ledgers from a snapshot, the pages and the tail. Openings, queries, the history's copies and folds all use it.
3. When the pages are twice the snapshot's size, a `Fold` runs on a loop of its own. It makes the next snapshot, and brings the viewers' stories up to date on the way (`StoryReplay`).
4. A query for a site or a viewer copies no bytes on the shard's loop. `Replies` rebuilds the answer on the API's thread. `KnownViewers` tells which sites may have a viewer.
5. A delivered step that no ledger takes is left out, with all up to the next opening. The next fold notices, and the leader then makes the owner open its site again.

| | The owner's snapshots | Folds |
|---|---|---|
| Rebuilds for each snapshot | One, at the leader | Three, one at each replica |
| Bytes on uplinks and in the log | Up to twice the steps' | The steps' |
| New protocol | Pieces, verdicts, a cap, and a window for snapshots | None |
| Stories | In the history's process, which must save them, hand them on with a shard, and be asked by every `why` | In the shard's state, as today. They outlive a move, a restart and a dead recorder, and the simulation covers them. |
| Finding a viewer | An index in that process | A sorted array at each site, of about 8 bytes a viewer |

Only folds were built, so the left column is by reasoning. Their price is 1.8 µs for each record at each replica, off the loop, which is 0.15 cores at 84,000 records a second. If that ever matters, followers can take the leader's fold.

## What it gains

`FoldCost.java` has one replica take 2.4 million channel changes at 3,000 sites of 667 viewers, without links, Raft, disk or history. These are three runs of each, side by side, on a virtual machine, under ZGC.

| | 0.7.0 | With counts | The patch |
|---|---|---|---|
| On the shard's loop, µs for a change | 6.2 to 6.8 | 6.3 to 7.3 | 3.1 to 3.2 |
| In folds, µs | | | 1.8 to 1.9 |
| Garbage, bytes | 2,280 | 2,656 | 2,740, and 4,181 in folds |
| Live heap, MB | 852 to 864 | 860 to 868 | 286 to 294 |
| A snapshot of all shards, MB | 113 | 113 | 180 |
| Saving it; loading it, ms of CPU | 680 to 970; 610 to 770 | 630 to 960; 590 to 820 | 190 to 240; 310 to 420 |

The heap was measured at one point of the folds' cycle, and the sites' pages can grow to about 250 MB together.

```sh
javac -proc:none -cp 'lib/*' -d out FoldCost.java Counting.java
java -XX:+UseZGC -Xms4g -Xmx4g -cp 'out:lib/*' tv.tiercast.controller.site.FoldCost
```

**The loop's work is halved, but all the CPU falls only by a quarter, and there is more garbage.** I had expected the 0.1 to 0.6 µs of the review's trial. That trial never parsed a record. The patch still parses each into objects and encodes it again. I did not profile it, but expect most of the rest from the first item under "Speed".

One whole controller on four cores, under `tools/controller-load.sh` with its data in memory, showed no gain that stands out of the noise. At 1,000 sites it took 0.41 to 0.46 cores in calm against 0.54 to 0.58, and 0.95 in the burst against 0.78 to 1.05. At 600 sites it took 0.45 to 0.51 against 0.46 to 0.48, and 1.0 to 1.1 against 0.97. These were single runs of 30 s on cold JVMs, with a driver that was short of CPU.

Queries hardly changed, apart from the search for an absent viewer, which varied as much between builds. With 600,000 viewers at 3,000 sites, the medians before and after were 37 and 35 ms for `status`, 14 and 16 for one site, 11 and 11 for its ledger, 25 and 25 for a viewer, and 204 and 257 for an absent one. Those sites were small and their pages short. Previews of a whole fleet, large sites and a restart were not timed.

## Where it stands

With the patch, all tests of `core.chain`, the controller and the agent pass, as do `ReleasedDataIT`, `ApiServerTest`, `ShadowSiteTest`, `RecordedNightTest` and `AgentFailoverTest`. An earlier state of it passed the history's tests and ten more classes of the simulation, `SimulationTest` among them. **The linters, the other ITs, most of the API's tests and the scripts have not been run,** and the last merge into it was not built.

In that earlier state `AgentFailoverTest` failed twice in one run, with one viewer hearing of a cut after 711 ms. It had joined 256 ms before its owner died, and the standby's cut did not reach it. Eighteen other seeds gave 7 to 42 ms, as without the patch. I take it for a race that the patch only uncovered, but did not reproduce it without the patch.

The oracles are `ModelShard`, which compares the keeper's facts with a rebuild after every append of the fuzzer and folds at every fifth version, and `FoldedSiteTest`, which compares ledgers, stories and searches with a ledger and a history that saw every record.

These tests were changed, and a second reader should check them. `WritingAgent` and `WriteTurnsTest` add counts. `UndeliveredMovesTest` expands a cut's rules itself. `UpgradedShardTest` and `OpeningTest` build their old images by hand. `TestAgent` counts the dark.

Three answers change.

- A step that no ledger takes is stored, where it was refused. Only a faulty owner writes one, and its forwarder refuses it.
- `refused` is the owner's count at its last step, until the last of those refusals is forgotten. Before, it fell one at a time. The alarm begins and ends as it did.
- `dark` is the owner's count, which comes with its vitals.

## What is left

### Before it lands

| Where | What |
|---|---|
| `ChainKeeper.claim` | A grant now has the pages too, so it is up to three times as large, which a thin uplink will feel. It leaves out what precedes the last opening, but a query's answer does not. Check both against a frame's limit at 100,000 viewers. |
| `ChainKeeperTest`, `OpeningTest` | Their handmade steps have no counts, so they test the path for old logs. Run them both ways. |
| `ChainKeeper.counted` | It is the reader of 0.7.0's logs, and must refuse just what 0.7.0 did. The leader admits no such step. Move it into a class of its own. Its ledgers stay until the site's next counted step. |
| `SiteLog.fold` | A flaw is noticed only at the next fold, is forgotten at a restart, and is only logged. Give it an alarm. |
| `ShardRouter` | One loop folds for all shards, at the usual priority. It does not wait for a burst to end, and nothing bounds the pages if it falls behind. |
| `Replanner` | A copy is rebuilt, encoded and loaded again. Hand the ledger on. |
| `WriteIntake` | `MAX_COPIED_VIEWERS` guards work that the loop no longer does. |
| `ControllerCommand` | `HEAP_BYTES_PER_VIEWER` is still sized for ledgers. |
| The checker | It lacks the rule that every rebuild equals the forwarder's table. Its samples of `ledger` do come from rebuilds. |

### Speed

1. Keep a record as bytes from the link to the page. `bytes` and a message are the same on the wire, so the controller can read `ChainStep` with a twin message. Put the version, the parent, the viewers' numbers and a flag for terms beside the counts, and parse only the flagged records. `SiteFacts.after`, `StepLimits.checkAlone`, `KnownViewers`, `Counters.countApplied` and `mattersToFollowers` are all that look inside.
2. Give the history's spool the same bytes. `ShardTap` encodes each record once more.
3. Have a fold keep its rows in the pages of `RowRing`. It now copies them three times, which is much of its garbage.

## Traps

- **A rebuild must not depend on where a replica has folded.** My first check of the counts applied a step and then stopped. A replica that had folded there went on, and one that had not stayed stopped. `BadSiteTest` found it with one seed of 30. A step is now applied whole or not at all.
- A void or a cut is some dozens of bytes, but costs a rebuild a copy of the ledger. So 32 of them make a fold due, and one that misstates its viewers is a flaw.
- A ledger that is loaded from a snapshot forgets lapsed claims if no hold was ever saved. Do not let a replica refuse a step for `rationed`.
- A test's helper that calls `ChainKeeper.chain()` for each append rebuilds each time. That made the agent's tests run for minutes.
- An opening's `source`, a record's late date, and whether an opening followed a loss must all survive in the pages. The stories need the last two.
- The name of a generated message must not change, or every checkout's next build fails on the stale class.

## The other prototypes

Commit `97509f96` has a model's trials under `journal/prototypes`: blind keepers over TCP and datagrams, with and without a leader, and a Spin model of the leaderless store. Their READMEs have the figures. With a leader and datagrams, three keepers stored 210,000 records a second on 4.6 to 5.4 cores, with a p99 of 3 to 5 ms.
