# The blind store

## The problem

Each replica applied every step to its site's ledgers, on the loop that answers the sites. At full size [a burst waited for those loops](where-the-time-goes.md), a controller took 7 to 10 GB, and a restart spent its time on building ledgers. A model's review measured 9.5 to 12.5 µs and 2,860 bytes of garbage for a channel change, and 0.1 to 0.6 µs for a store that never parses one.

## The design, and where it departs from the plan

The plan had the owner write a header and snapshots, the leader check each snapshot off its loop and log a verdict, and the history's process keep the stories and an index of viewers. None of that was built. **Each replica reads a few fields of a step, and folds its own bytes.**

1. A step is `bytes` in an append, in the log, in a page and in the history's spool. `StoredStep` reads its versions, its terms and [its counts](counts-beside-each-step.md), and steps over its rows.
2. `ChainKeeper` checks those, and keeps the step in `StoredTail`. Once delivered, it is copied to the pages of `SiteBytes`.
3. `Rebuild` makes the ledgers from a snapshot, the pages and the tail. Openings, queries, the history's copies and folds all use it.
4. A `Fold` makes the next snapshot on a thread of its own, and brings the viewers' stories up to date on the way. `SiteFolds` says when.
5. For a query the shard's loop only copies the site's bytes into the reply, and `Replies` rebuilds the answer on the API's thread. `KnownViewers` tells which sites may have a viewer.
6. A delivered step that no ledger takes is left out, with all up to the next opening. The next fold raises `log_flawed`, and the leader makes the owner open its site again.
7. `EarlierSite` converts older releases' images and entries. Entries now have format 4, so a step without counts can come only from there.

| | The owner's snapshots | Folds |
|---|---|---|
| Rebuilds for each snapshot | One, at the leader | Three, one at each replica |
| Bytes on uplinks and in the log | Up to twice the steps' | The steps' |
| New protocol | Pieces, verdicts, a cap, and a window for snapshots | None |
| Stories | In the history's process, which must save them, hand them on with a shard, and be asked by every `why` | In the shard's state, as today. They outlive a move, a restart and a dead recorder, and the simulation covers them. |
| Finding a viewer | An index in that process | A sorted array at each site, of about 8 bytes a viewer |

Only folds were built, so the left column is by reasoning. Their price is 1.8 µs for each record at each replica, off the loop, which is 0.15 cores at 84,000 records a second. If that ever matters, followers can take the leader's fold.

### A header, a twin message or a skim

| Way to leave the rows unread | For | Against |
|---|---|---|
| The owner writes a header | The replica never looks inside | Some 25 more bytes a step, and a header that can lie about its body |
| A generated twin of `ChainStep`, with `bytes` for rows | No code by hand | An object for each row and for each field that it does not name |
| **Stepping through the record's own fields** | Nothing can disagree, and 0.7.0's logs have the same bytes | Some 80 lines by hand, which `StoredStepTest` holds to the parser on 50,000 damaged steps |

Only the last was built.

### When to fold

A burst brings all sites' folds due together, so a due fold waits 10 to 40 s. In the first version it ran at once, and nothing bounded the pages if the thread fell behind. Now the shard's loop folds a site itself at four times the due size, which slows only a replica that is behind, and needs no protocol. A leader's refusal would not have bounded a slow follower.
The thread keeps the usual priority, since a starved one would hold up safepoints. That was not measured.
The due size follows the site's viewers, and no longer its last snapshot. By that, every site was overdue while its first audience joined.

A grant has the pages, so it is usually twice the size of 0.7.0's, and at most 5 MiB of steps larger, in a frame of 64 MiB. It has no chain at all while the forwarder has run on. Folding before a grant would cost a fleet's restart a rebuild for each site, and was not tried.

## What each change gains

`FoldCost.java` has one replica take 2.4 million channel changes at 3,000 sites of 667 viewers, without links, Raft, disk or history. These are three runs of each on a virtual machine, under ZGC. The first two columns ran side by side on one day, and the last two on another, so the middle one has both.

| | 0.7.0 | No ledgers, but parsed records | Records as bytes, and shared rows |
|---|---|---|---|
| On the shard's loop, µs for a change | 6.2 to 6.8 | 3.1 to 3.2; 3.0 to 4.0 | 1.4 to 2.2 |
| In folds, µs | | 1.8 to 1.9; 2.1 to 2.4 | 1.6 to 2.0 |
| Garbage on the loop, bytes | 2,280 | 2,740 | 1,453 |
| Garbage in folds, bytes | | 4,181 | 2,480 |
| Live heap, MB | 852 to 864 | 286 to 294 | 344 to 348 |
| A snapshot of all shards, MB | 113 | 180 | 235 |
| Saving it; loading it, ms of CPU | 680 to 970; 610 to 770 | 190 to 290; 310 to 520 | 220 to 360; 300 to 370 |

```sh
javac -proc:none -cp 'lib/*' -d out journal/FoldCost.java
java -XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -cp 'out:lib/*' tv.tiercast.controller.site.FoldCost
```

The heap and the snapshot grew because folds now wait. A snapshot is saved and loaded one site at a time, at about 0.1 ms each.

**Storing a record still allocates 1.4 kB, where the aim was next to nothing.** It is a dozen small objects: the parsed append, the step's fields, its counts, the facts and the receipt, with their builders. Pooling them was not tried, since the loop's time is no longer there. I had also expected 0.1 to 0.6 µs. The rest is probably cache misses, as 3,000 sites take turns.

### A whole controller

One controller on its own took 5,000 records a second from 600 synthetic sites on ten links, with a cut of all of them, and its data in memory. This is one profile of 40 s, from a JVM's 30th second on.

| Threads | Compilers | Links | Shards | Collector | Feeding the history | Folds |
|---|---|---|---|---|---|---|
| Share of the samples | 38% | 30% | 14% | 5% | 1% | 1% |

On the shards' loops, applying entries is 31% of the work, taking messages in 29%, and the ticks 23%. A plain record no longer makes its replicas look for news for the agents, or its leader for revisions. An earlier profile had given those a fourteenth of a site's messages and applies; their removal was not timed by itself.
Each hello, every 30 s, still has every replica derive and seal its site's keys again.

The history's process took 0.08 to 0.14 cores in calm there, once it had compiled. Half of its first minute's CPU went to the optimising compiler, and 38% of its own work is appending rows by reflection.

### The heap

With ledgers gone, a controller at full size still grew to 8.4 GB. ZGC fills its soft limit before it collects, and that was half of the hard one. I first set it after each collection to what is held, plus a fixed room.

One controller on its own had 2 million viewers at 3,000 synthetic sites on ten links, and a burst of 30 s. It shared three cores with its history and the sites, which were full in the burst. These are single runs with data in memory, and under 0.5 s stolen.

| | With ledgers | Room of 384 MB | Room of 640 MB |
|---|---|---|---|
| Memory (PSS), MB | 6,129 | 1,076 | 1,260 |
| Cores in calm, at 12,800 records a second | 0.66 to 0.87 | 0.64 to 0.75 | 0.63 to 0.72 |
| Cores in the burst | 0.86 to 0.94 | 0.80 to 1.06 | 0.77 to 0.88 |
| The sites' own cores then | 1.44 to 1.65 | 1.51 to 1.84 | 1.70 to 1.87 |
| Records a second then | 36,100 | 32,300 | 30,700 |
| A store then, p50 / p99, ms | 9 / 173 | 19 / 599 | 33 / 756 |
| Seconds between collections then | | About 1 | About 2 |

**Memory fell to a fifth, but the whole controller's CPU for a record did not fall, and these starved bursts were slower.** The older build also lacks some changes to the sites' code, which took more of the shared cores in the newer one.
I did not trace that. Collections and folds probably cost what the loops had gained.

**The fixed room was wrong.** At full size, with 6,000 links and 384 MB of room, the collector ran all the time, on 0.7 to 0.85 cores of each controller where it had taken 0.1, and each still had 3.5 GB. I had assumed that a heap of large arrays is cheap to collect, and had measured it only on ten links.

So `SoftHeapLimit` now grows the room by half whenever a collection for lack of room has taken over a tenth of the time since the last. A first version also counted the collections of a JVM's start, and grew fivefold before any viewer came. These two single runs have the datagrams and liveness of today.

| One controller, 2 million viewers | The first version, on four cores of its own, 20 links | As kept, on the three shared cores |
|---|---|---|
| Memory (PSS); held after a collection, MB | 3,976; 298 to 750 | 3,428; 402 to 656 |
| Seconds between collections | 5 to 10 | 8 to 11 |
| Cores in calm; in the burst | 1.2 to 1.4; 2.2 | 0.8 to 0.9; 0.8 to 1.0 |
| Records a second in the burst | 80,900 | 21,700, with the sites starved |
| A store's p50 / p99 in calm; in the burst, ms | 1.0 / 5.7; 3.2 / 92 | 11 / 255; 38 / 1,260 |
| Stolen, s | 2.4 | 0.9 |

It has not run at full size. **So the goal of 1.5 GB is given up for CPU, and what stands in the way is garbage:** about 190 MB a second in calm, which a collector without generations pays for by marking the whole heap. Before the datagrams, no one place made over a fifth of it: parsing the sites' messages 14 to 19%, reading steps three times at the leader 7 to 13%, the history's notes 4 to 7%, and dozens of smaller ones the rest. An operator who is short of memory can set `-XX:SoftMaxHeapSize`. Generational ZGC is the next thing to try.
The goals of 4 cores for three controllers and a p99 of 8 ms are not met either: one controller alone takes 2.2 cores in the burst.

### Queries

These are medians in ms over one open connection, of 11 calls, or 3 to 5 for the slow ones. Three controllers and the synthetic sites shared six cores, with data in memory, and each column is one run. The 6,000 sites had 900,000 viewers, and starved the older build, so that pair flatters the change.

| | 10 sites of 20,000: before | After | 6,000 sites: before | After |
|---|---|---|---|---|
| `status` | 11 | 9 | 765 | 323 |
| `sites` | 6 | 6 | 284 | 166 |
| One site | 46 | 77 | 35 | 41 |
| Its ledger | 47 | 73 | 26 | 33 |
| `budgets` | 9 | 10 | 108 | 77 |
| `channels` | 192 | 194 | The history was too far behind | 574 |
| `report` | 155 | 137 | The same | 808 |
| `backup` | 28 | 22 | 212 | 120 |
| `/metrics` | 15 | 13 | 507 | 227 |
| A viewer | 50 | 73 | 128 | 82 |
| A viewer at a named site | 43 | 95 | 33 | 28 |
| An absent viewer | 146 | 240 | 131 | 67 |
| `whatif` for one site | 94 | 104 | 67 | 48 |
| `whatif` for all | 832 | 1,006 | 10,649 | 5,700 |

A large site's queries pay for a rebuild, about 30 ms at 20,000 viewers, and `why` for two. The absent viewer's difference at ten sites is not traced; such calls are paced. The console's pages and the commands were not timed, nor queries with the history killed.

A model that tested it found eight parallel `why` at a site of 99,000 to delay a neighbour's records. The API now rebuilds large sites on at most a quarter of its cores. On three cores that took the neighbour's p99 from 137 ms to 11, against 5 with no query, and a `why` from 1.0 s to 1.3. With 48 callers, most of them refused, it was 99 ms and is 70.

## The oracles

`ModelShard` compares the keeper's facts with a rebuild after every append of the fuzzer, and folds at every fifth version. `FoldedSiteTest` compares ledgers, stories and searches with a ledger and a history that saw every record. The checker holds each site's rebuilt ledger against its forwarder's table at a run's end, and the simulation fails on a grant that cannot be rebuilt. During a real run, samples show only a ledger's version.
`UncountedChainTest` plays all of `ChainKeeperTest` through the converter, which must refuse just what 0.7.0 did.

Three answers change.

- A step that no ledger takes is stored, where it was refused. Only a faulty owner writes one, and its forwarder refuses it. Until a fold finds it, within six minutes, overviews go by that owner's counts.
- `refused` is the owner's count at its last step, until the last of those refusals is forgotten. Before, it fell one at a time. The alarm begins and ends as it did.
- `dark` is the owner's count, which comes with its vitals.

## Traps

- **A rebuild must not depend on where a replica has folded.** My first check of the counts applied a step and then stopped. A replica that had folded there went on, and one that had not stayed stopped. `BadSiteTest` found it with one seed of 30. A step is now applied whole or not at all.
- A void or a cut is some dozens of bytes, but costs a rebuild a copy of the ledger. So 32 of them make a fold due, and one that misstates its viewers is a flaw.
- A ledger that is loaded from a snapshot forgets lapsed claims if no hold was ever saved. Do not let a replica refuse a step for `rationed`.
- A test's helper that calls `ChainKeeper.chain()` for each append rebuilds each time. That made the agent's tests run for minutes.
- An opening's `source`, a record's late date, and whether an opening followed a loss must all survive in the pages. The stories need the last two.
- The name of a generated message must not change, or every checkout's next build fails on the stale class.
- An owner's chain has its steps without counts, and a replica's with them. Both must measure a tail alike, or a replica takes for delivered what its owner may still void.
- Leaving the counts out of that measure left them without a bound. The tester filled a replica's heap through an unknown field in them.
- A fold that threw would have stopped every replica, at each start. It now counts as a flaw. No input is known to cause one.
- Unread rows now reach the history. One bad row spoiled the minute of every shard there, and now spoils only its own shard's.
- A test that failed with the first version was [a bug in the client](bugs/new-viewer-unknown-to-the-standby.md).

## The other prototypes

Commit `97509f96` has a model's trials under `journal/prototypes`: blind keepers over TCP and datagrams, with and without a leader, and a Spin model of the leaderless store. Their READMEs have the figures. With a leader and datagrams, three keepers stored 210,000 records a second on 4.6 to 5.4 cores, with a p99 of 3 to 5 ms.
