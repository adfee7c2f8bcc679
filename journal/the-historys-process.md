# The history in a process of its own

## The problem

In 0.7.0 the process that must store a record in a millisecond also kept the history: a third ledger for each site, a row for each move, and DuckDB. In the profile of a burst that was 14% of a controller's CPU, and its garbage fed the same collector as the shards'. A search of the history, a merge of files or a crash in native code all happened beside the log. The tap put its work off for up to 30 s while shards were busy, which was one more regulator.

A model's trial under awkward traffic also found that 30 look-ups a second of viewers who were not watching had 40 of 50 calls of `status` refused. Each miss searched the last day, and held one of the 24 places that all reads shared.

## The design

`ControllerHistory` now only takes notes. `ShardTap` encodes them into a `Spool`, `RecorderKeeper` writes that to the standard input of a child, and `HistoryRecorder` does everything else there, at niceness 10. Inquiries travel in the same stream, behind the notes, so an answer holds all that was heard before its question, and many questions cannot starve the recording. The asking side stays with the API, since it only adds up small answers.

| Question | Options | Choice |
|---|---|---|
| Where is the backlog? | A file with a cursor; the controller's heap | The heap, up to an eighth of it. A recorder that dies loses its ledgers and its open minute, so a replay from a cursor would need a snapshot of all sites from that moment too. The other replicas have the minute. |
| What does a new recorder get? | The old spool; copies of the sites | Copies, and an empty spool. So no note is ever tried twice, and none can crash it in a loop. |
| What is fed? | Committed entries; delivered steps | Delivered steps. Entries would need a second `ChainKeeper` in the recorder, to tell which were stored and which voided. |
| How does it end with a killed controller? | At the end of its input; by the kernel | The kernel (`PR_SET_PDEATHSIG`). Otherwise a starved recorder could still write into a folder that an operator has deleted, or that a successor is using. |
| Which priority? | `SCHED_IDLE`; niceness 19; 10 | 10. Only that was tried. The others would starve the history of a full machine, which is when it is wanted. |
| Is work still put off? | | No. The priority replaces that. Merging and copying still wait for busy shards, since they use the disk and the links. |

The stories of `why` and the search for a viewer did not move. [The blind store](blind-store.md) has a way to keep them without ledgers and without this process, and says why that is better.

Look-ups now have 24 places of their own, and at most 8 of them search the history. The rest are answered from the sites, and say that the history was too busy.

## What it gained

All runs had their data in memory, on a noisy virtual machine with under 1% of the time stolen. `tools/controller-load.sh` made the first two tables, with ten links, a burst of 40% of the viewers in 10 s, and a cut of 60 sites in it.

One controller on four cores had 1,000 sites of 670,000 viewers. Its driver was short of CPU, so the latencies of these runs say nothing, and 0.7.0's agents also sent about half as many appends again. There was one run of each.

| Cores | Calm | The burst's two spans |
|---|---|---|
| 0.7.0 | 0.59 to 0.68 | 1.60, 1.62 |
| The controller + its recorder | 0.54 to 0.58 + 0.10 | 1.05 + 0.43, 0.78 + 0.19 |

Three controllers then shared four cores, which they filled, with 600 sites of 400,000 viewers. The runs alternated. That is two of each, and too few to show a difference in the tail.

| | Channel changes, p50 / p99 in ms | The cut's records, p99 | Cores of the three recorders | Memory of each, MB |
|---|---|---|---|---|
| 0.7.0 | 68 / 523; 98 / 1,239 | 618; 1,029 | | 1,600 to 1,770 |
| With recorders | 32 / 465; 102 / 1,094 | 567; 1,162 | 0.13 to 0.18, and up to 0.72 afterwards | 1,500 to 1,830, + 180 to 240 |

So the recorders do give way on a full machine. They cost memory: about 230 MB each here, and the controller did not shrink, since it now touches its heap ahead by its viewers.

Calls of the API took this long, as the median of 6 to 20 in ms, with one controller and 600,000 viewers at 3,000 sites.

| | 10 sites: 0.7.0 | Now | 3,000 sites: 0.7.0 | Now | With the recorder stopped |
|---|---|---|---|---|---|
| `status` | 6.6 | 6.4 | 36 | 37 | 23 |
| `sites` | 3.3 | 1.3 | 19 | 17 | |
| One site | 14 | 12 | 13 | 14 | |
| A viewer who is watching | 20 | 21 | 25 | 25 | 20 |
| One who is not | 80 | 71 | 276 | 204 | |
| The report | 82 | 61 | 212 | 181 | |
| `why --at` | 157 | 141 | 378 | 395 | |

A killed recorder answered again after 0.9 s at 10 sites, and after 3.2 s at 3,000. Under 30 look-ups a second of absent viewers, all 50 calls of `status` were answered, the slowest in 321 ms. Of the 300 look-ups, 170 went without the history.

## What went wrong, and what is open

Two of these were mended later. A recorder that cannot write now raises the alarm, and after it has stalled for 5 s a question no longer waits for it, unless no other answers.

- I first began every site as not followed, to be copied at its shard's first look. `RecordedNightTest` then lacked 200 of the first 400 joins, which had come before that look. Only a recorder that starts midway does so now.
- A follower that failed on a record went on with the next ones, on a wrong ledger, until its copy came. Across a pipe that takes longer, so it now skips the site until then.
- A recorder that is stopped makes each question of the history wait 5 s for it, until it is known to be a minute behind. It is replaced after two.
- A recorder that runs but cannot write raises no alarm, as in 0.7.0. It logs that, and its minutes are gaps. A model that tested this process found that, and no silent gap, doubled event or leftover process.
- On a machine that stays full, the history falls behind until the spool drops notes. The alarm `history` is raised after a minute. How far it lags after a burst at full size was not measured.
- `cluster remove` does not wait for the minutes of a controller whose recorder cannot answer at that moment.
