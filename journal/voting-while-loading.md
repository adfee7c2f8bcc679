# A restarted controller votes before it has its state

**Problem.** A replica restored its snapshot and applied its log, in cold code, before it answered anyone. At full peak that took 10 to 15 s in earlier trials. A second fault in that time left no
majority, which was the second that joins waited in every third storm of the sweep. The floor is about 0.3 s.

**Decision.** A vote or an acknowledgement speaks only of the log. So the start-up rule is unchanged, and `Loader` builds the state in turns of one site or 16 entries between the loop's other work.

| While it loads, a replica | Why |
|---|---|
| Asks, votes, acknowledges and gives pledges as usual | None of these reads the state |
| Is neither ready nor served | It would plan or answer on an old ledger |
| Saves and sends no snapshot | One would claim entries that it lacks. The model has a planted bug for each |
| Loses ties, and passes on a shard that it wins | Its log may be the only one with the last entry, so it must be able to win. That costs one more election |
| Keeps the shard if nobody has served yet | After a whole restart the shard would otherwise go round |

Building on another thread was not tried: applying an entry touches the shard's other state. A snapshot from a leader is now loaded in the same way.
`RandomFaultsTest` makes every other load last up to a second. It at once found my one bug: MicroRaft commits up to the last change of members while it is constructed, and I had dropped those entries.

## From launch to voting

A controller of 3,000 synthetic sites has about 200 MB on disk. These are restarts under that load, on virtual machines of four cores. Each cell has both restarts of one run.

| Build | Votes in all shards, s | Serves all, s |
|---|---|---|
| The loader alone | 3.5, 6.8 | 11.5, 14.9 |
| The same without ZGC's [freezes](controller-gc.md#freezes-while-the-heap-grows) (Shenandoah) | 3.0, 3.5 | 6.9, 8.7 |
| ZGC with memory ahead, mapped files, TLS set up beside the reading, and a class archive | 2.2, 2.2 | 9.1, 9.1 |
| As kept, with covered records skipped | 2.3, 2.0 | 11.7, 8.9 |
| The same, all three restarted together | 2.9, 3.3, 3.1 | 9.6, 11.6, 7.3 |

In that whole restart the longest join took 14.7 s, so the goal of 10 s is missed too. Under 0.3.0 joins were still unanswered when the run ended, after 21 s.
The cold start of these sites took 20 and 26 s, against 18, 20 and 26 for 0.3.0: no gain. Two runs in which a controller was launched late took 28 and 37.
In a cold start a follower can go 20 s without serving. Letting a turn also apply the entries that came since the last did not end that, and the cause is not proven.

With an empty log on three busy cores, voting took 2.4 to 2.8 s, then 2.0 to 2.3 with the new order of start-up, and 1.3 to 1.4 with an archive. One constant had made every node verify BouncyCastle's signed jars, for 0.15 s.
I expected protobuf to parse the mapped log in place, but it copies any direct buffer. So only the records that a snapshot covers are spared the copy.

**The goal of 1 s is missed.** From the class-loading log and a profile, with an archive, on three cores:

| Until | s |
|---|---|
| The JVM has opened its jars | 0.17 |
| The command line is parsed, and logging is set up | 0.4 |
| The keys are read and shown to match, in interpreted elliptic-curve code | 0.55 |
| Sockets and TLS are ready | 0.9 |
| Handshakes, and the replicas are open; with 200 MB to check, 0.3 s more | 1.3 |

None of these is waiting; all is code that runs once. What is left would need a JVM that starts from a saved image.

**Decoding was not made quicker.** Of the loops' samples while loading, 36% were in snapshots and 46% in applying the log, and the optimising compiler took more CPU than both. Protobuf's part of the snapshots was 13%, which is
the most that flat columns could save, and 0.3.0 could not read them after a rollback.
