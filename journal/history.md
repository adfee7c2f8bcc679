# Keeping a week of history

## The problem

In a trial of 0.5.0 as an operator would use it, nobody could say why last night's picture was bad, or which uplinks were too small.
`why` forgot a viewer after about 1,100 channel changes by its neighbours, a site's chart covered ten minutes, and need was known only for the present.
The full fleet makes about 15,000 events a second at peak, and 470 million a day.

## Choices

Only the store's size was measured for the options that lost. The others were judged on paper and never built, so they have no commits.

| Question | Chosen | Passed over |
|---|---|---|
| The store | Parquet, written and read by DuckDB. Its libraries for two processors add 39 MB to an archive, and 112 MB to an installation of 56. It is loaded by the history's own thread, after the start. | parquet-java is 9 MB, but sorting and adding up would be ours to write, in the heap that cuts wait on. SQLite needs an index entry for each row. |
| The process | The controller's own. A crash in DuckDB would stop that controller, so it runs only fixed SQL, into which only numbers go. | A process of its own is safer, and is one more thing to install, key and watch. |
| Surviving a controller | Every replica records, and notes how much of each shard's minute it has. A question takes each minute from the best copy. | Raft would put 5 GB a day in the log that joins wait for. Copying files to fill gaps would restore three copies, which we do not. |
| Where rows are made | On one thread that keeps its own copy of each ledger. A shard's loop queues a reference for each record, and takes a look at each site every second. | Making rows on the loop saves that copy, but need, priorities and openings all take a pass over the viewers. |
| Need | From records: whoever is not rationed is at its goal, and the others have the ceilings of their last moves. | Link states are exact, but controllers lack them where sites plan. |
| Finding a viewer | Files sorted by viewer, and a row every half hour for whoever has not moved. So `why --at` reads 77 minutes. | An index, or a search back without end. |

The leader's copy wins among whole ones, because a follower that cannot hear a site takes it for cut off.
Events have two times. An early cut, or a refusal at a cut-off site, is learnt of late, and a cursor by the time of happening would pass it over.

## Against the lab

`RecordedNightTest` plays 1,000 s, not a whole night: three cuts, four faults of controllers, a takeover, a cut-off and a dead forwarder, at four sites of 100 viewers on fibre.
In six runs (three seeds, with either planner), admissions and refusals were equal to the lab's. Parked time, moves and load were within 0.7%, lowered time 0.7%, dark time 0.8%, all lost picture 1.2% and shut-out time 1.7%.
On real processes with the usual mix of links, parked time was 22.9 minutes against 22.6. But that run's viewers also starved for 154 minutes on their own Wi-Fi and cellular links, and **the history sees none of that**. It would take a count in the sites' summaries.
While sites were cut, their estimated need was 5 to 10% above their load afterwards. We did not compare it with the true need at the same moment.

What the comparison and the unit tests found:

- Where sites plan, 982 refusals stood against the lab's 717. An agent that claims its site again repeats its own refusals under a new clock, and `why` had listed them twice too.
- An outage came out 3% high. No session can end while the forwarder is down, so viewers that had left stayed dark beside the newcomers that were shut out. The first mend still counted a second of each wait.
- We counted an event in the minute in which it arrived. Replicas begin a minute at different moments, so it now goes by its date.
- We remembered whether a shortage had begun with a cut. One seed then blamed 518 viewer-seconds on a good uplink. The cause now follows from need and budget alone.

## Speed

`tools/time-history.sh` gave [the figures in the manual](../docs/performance.md#history). The files were in memory, since the machine's disk is throttled, so a cold disk will be slower.
An event takes 10.6 bytes. Merging 16 MB takes 0.9 s, and saves only 5%; its use is that a question opens few files.
A week's report first took 4.3 to 5.5 s, with two questions at once on a quarter of the cores each. One at a time on half the cores takes 2.4 to 2.8 s, of which the class archive gave 0.4.

The cost to viewers was measured with one controller on two cores, leading 1,000 synthetic sites, with six cuts of 20 sites in 62 s. The controllers planned, and other work shared the machine. The full fleet on three controllers was not run.
The runs are in their order, and waits are in ms.

| History | Joins: median | p99 | p99.9 | Cuts: median | p99 | Cold start, s | Its thread, % of a core | Memory, MB |
|---|---|---|---|---|---|---|---|---|
| Unpaced | 3.3 | 13.2 | 89 | 32 | 104 | 15.9 | 9 | 2,478 |
| Off | 3.3 | 13.7 | 75 | 43 | 114 | 7.4 | | 1,864 |
| Unpaced | 3.3 | 13.9 | 46 | 34 | 90 | 19.6 | 9 | 2,642 |
| Off | 3.2 | 9.0 | 27 | 28 | 110 | 8.1 | | 1,847 |
| Unpaced | 3.1 | 9.3 | 55 | 23 | 121 | 9.4 | 6 | 2,128 |
| Off | 3.1 | 10.6 | 27 | 23 | 86 | 6.3 | | 2,018 |
| Paced | 3.3 | 10.3 | 29 | 29 | 75 | 8.9 | 7 | 2,111 |
| Paced | 3.2 | 9.9 | 34 | 29 | 121 | 9.8 | 7 | 2,183 |
| Off | 3.1 | 9.0 | 34 | 20 | 112 | 5.8 | | 1,979 |
| Paced | 3.1 | 10.1 | 51 | 24 | 91 | 12.0 | 7 | 2,197 |

We had guessed that a thread of its own was enough. It is not when the cores are full: unpaced (`ba8bdba5`), it doubled a cold start. It now works for 30 ms and rests for 100, unless a quarter of its queue is taken.
Joins and cuts are then within the spread of the runs without it. A cold start is still slower by 3 s or so, since its joins overfill that quarter.
We did not lower its priority, since a starved Java thread would hold up the collector's pauses for all.
