# MicroRaft, used as a step machine

**Problem.** Shards need Raft that runs under one seed, commits in about a millisecond while several shards share a thread,
and fails over in tens of milliseconds. The design chose MicroRaft 0.9 as the only candidate that can run on a simulated
clock, and expected to drive it with a sped-up clock and executor.

**What its source showed.** Speeding it up would not have been enough.

| In MicroRaft 0.9 | Why it matters here | What we do |
|---|---|---|
| `RaftStore.flush` and every term change block the executor until the disk has synced | A shard loop would plan nothing during each sync, and shards could not share one | The store only queues. Answers are held until the log has synced, and the leader counts its own copy then (`StoreAdapter`, `Followers.onDurable`) |
| Timers are whole seconds, with up to 100 ms of random election noise; a candidate that times out raises its term without a pre-vote | Too slow, and an isolated candidate disrupts on return | No MicroRaft timer runs. See [succession](succession.md) |
| A rejected append steps back one entry per round trip, and never below the match index | A follower 15,000 entries behind takes as many round trips; one with an old disk never recovers | The rejection carries a hint, and the leader resets both indexes (`Followers.onReject`) |
| Snapshots are taken in one call, every N entries, and kept in the heap | 7 MB encoded at once on a loop that budget cuts wait for | MicroRaft sees only an empty mark. Real snapshots are drawn 64 KiB at a time, by size |
| Its own snapshot sets the log's head to `index - N/10` even if the head is already past that | After a restart or an early snapshot the log claims entries that are null | We place our mark first at each multiple of N, so that its own is skipped |
| With four voters it commits on two | See below | Three must hold each entry on disk (`CommitCount`) |
| Appends are bounded by count only | 1,000 entries of 256 KiB make one frame | Cut to 512 KiB when encoded |
| Exceptions from the state machine are logged and swallowed | A replica would go on from a wrong state | Entries are applied after MicroRaft's call returns, where a throw stops the node |
| A founding member cannot be added again as a learner | Shards move back | The initial member list is a dummy; the real one comes from a snapshot at index 1 |

The four-voter case was found by reading. `RaftCoreTest` shows the commit on two when our guard is taken out; the loss itself was
not played through. Leader X of {X, A, B, D} appends "remove D" and is cut off.
A is elected by three and commits an entry on A and D alone. X, whose own log says that the voters are {X, A, B}, is then
elected by X and B, and the entry is gone. Every shard move passes through four voters.

**Options.** (1) MicroRaft through its public interface with a scaled clock: not built, because the first four rows cannot
be fixed from outside. (2) MicroRaft's implementation classes behind one package, `replication.raft`. (3) A Raft of our
own, which would also allow several appends in flight.

We chose (2). Nothing outside that package names a MicroRaft type.

## What is really ours

This page once said that the rules whose mistakes lose data stay the library's. That was false. We set its votes, roles, match
indexes and flushed index, so the order of syncs, who may vote and what counts towards a commit are ours;
[the manual](../docs/internals/replication.md#what-is-microrafts-and-what-is-ours) has the list. What is left to the library is log matching, the
comparison of logs in a vote, and the bookkeeping of members. That is still worth keeping: it has had no fault in any campaign, and a
rewrite would start those campaigns from nothing.

A version that changed the meaning of one of those fields would compile, and might pass most tests. So the version is checked whenever a replica is
built. A rule in the build alone would not notice a jar swapped in `lib/`.

**Our four-voter guard was wrong twice.** It left the leader's copy out whenever the library's commit quorum was smaller than a majority.

- While a promotion is uncommitted the library does use a majority, so the guard let the leader's copy count. That index cannot be lowered. Once
  the promotion committed, an entry behind it needed one follower only. Found by review; `RaftCoreTest` fails on the old code.
- With the leader left out, two followers commit. The comment called that three copies, but the leader's might not be synced. Found while mending the first.

Leaving the leader out while the promotion is pending too would have been one line, and would have needed all three followers, so a dead replica could
never be replaced. Now a follower's acknowledgement waits for the leader's sync, and the leader's copy counts only up to what two followers have. For
the 0.1 s or so that a move has four voters, a slow disk at the leader is not hidden.

## The directory

Making every controller a voter for the directory would let any one absent controller block its restart (the start-up rule asks
all replicas), and MicroRaft allows only two learners. So three keepers replicate it, and the rest fetch committed copies.
An edit is computed by whichever controller was asked and offered as a whole next version. Offers can then be repeated to all
keepers without knowing the leader, and the log holds decisions, not commands.

## Where the CPU goes

Per-thread scheduler counters at 3,000 entries a second showed thread wake-ups, not encoding or TLS: about 20,000 a second on
each node at 30 to 40 µs each. Measured on a busy shared machine, one node, variants run back to back:

| Change | Cores before | After |
|---|---|---|
| News of a commit rides on the next append unless the entry is urgent (`proposeQuietly`) | 0.77 | 0.64 |
| Peer links are read on their shard's loop instead of one reading loop (`Link.moveTo`; two runs each, and a cheaper load generator than the row above) | 0.67, 0.66 | 0.56, 0.56 |

I first guessed that the second was not worth a change to the runtime. The commit before it, ad528a4's parent, has the single
reading loop. What remains is nearly proportional to entries, not bytes, so the controller's batching decides the cost.

## Replication alone

`ReplicationBenchmark` has three processes with TLS and fsync, 12 shards and 7 MB snapshots. These are three runs at commit `46edfdf`, with the G1 collector, on one 32-core AMD EPYC virtual machine.

| Load on the cluster | Commit p50 | Commit p99 | Cores per controller |
|---|---|---|---|
| Idle | | | 0.08-0.12 |
| 3,000 entries/s | 0.7-0.9 ms | 1.1-6.3 ms | 0.7-0.9 |
| 9,000 entries/s | 0.7-1.1 ms | 1.5-13 ms | 1.4-1.6 |
| 60 MB/s | 1.0-1.6 ms | 5.4-8.7 ms | 0.9-1.2 |
| 60 MB/s in the first 5 s after starting | 1.1-1.9 ms | 58-63 ms | 2.0-2.6 |

| Longest gap in a shard's commits, nine faults each | Median | Range |
|---|---|---|
| Leader paused | 43 ms | 32-49 ms |
| Leader killed | 41 ms | 33-57 ms |
| Handing back after a pause | 13 ms | 9-33 ms |
| Handing back after a restart | 29 ms | 24-90 ms |

All three, killed and started together, served again in 2.3 to 2.5 s.
