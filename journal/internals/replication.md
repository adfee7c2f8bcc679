# Replication in detail

Each site belongs to one *shard* (site number modulo the shard count), and each shard is a Raft group on three
controllers. An entry is on two of their disks before anyone hears of it. The protocol is built on [MicroRaft](#what-is-microrafts-and-what-is-ours).

The *directory* lists the controllers, each shard's replicas in order of preference, and the settings. Three
controllers, its *keepers*, replicate it like a shard. The others fetch committed copies, and every controller saves
one. Shards keep serving while the keepers are down; only changes wait.

The shard count is fixed by `tiercast init --shards` (default 12). Choose about four times the most controllers that you
expect, so that a failed controller's load spreads over several others.

## Succession

1. Every controller sends every other a pulse each 5 ms, on a link and a thread of its own.
2. A peer is down when that link closes, or after 25 to 30 ms of silence. Silence is counted in ticks of the thread that
   reads the link, so a controller's own pause is not taken for the others' death. Its other frames stand in for a late
   pulse, for up to 250 ms. A peer whose pulses say that it cannot hear is down too, about 10 ms later.
3. For 100 ms after a follower hears of a cut that will move viewers, 10 to 15 ms of silence are enough. A peer that has lately
   come back from a longer silence is given that long, up to the usual wait.
4. A replica whose leader is down reports a *vacancy* to the other replicas, with its last entry.
5. Once a majority has reported, they all see the same winner: the longest log, among equals one that is not new, slow or warming up,
   then the less cold, and then the first in the directory's order. Only that replica stands, so nobody waits a random time.
6. Each vote names the voter's last entry, so the winner sends what is missing at once. It commits an entry of its own term,
   applies all before it, and starts planning.

| Case | What happens |
|---|---|
| One replica loses touch with the leader | It reports a vacancy alone. No term changes, then or on its return. |
| A leader stalls for longer than that and comes back | Its shards have moved, at the cost of one election. From the third such alarm each adds 10 ms of patience for that peer, up to 130 ms in all; one is forgotten every 2 s. |
| Two replicas stand, because a report changed on its way | Each hears the other's request, and both report again at once. |
| A leader hears no majority | The others replace it as usual. It resigns after 1 s. |
| A leader has a pulse, but a shard of it is stuck | That shard's followers report a vacancy after 1.5 s. |
| One disk is slow | The other two commit without it, even if it is the leader's. |
| Every commit needs a slow disk | A commit takes one to two syncs. A change of leader adds two or three more. |
| A controller is cut off from sites only | No election. The other replicas [relay](site-protocol.md). |

**Handing back.** When a replica further up the order has been caught up for 3 s, plus 0.1 s per shard number (modulo
24), the leader stops proposing, waits until that replica has everything, and tells it to stand. A replica is left a follower
if its sync takes over 20 ms and twice the other follower's, or over 80 ms with the round trip.

A controller is *warming up* from its start until 10 s after its first 400 [drills](site-protocol.md#routine-work), because it
plans slowly while its code is being compiled. It counts as caught up only from then, unless the leader is no warmer. One that wins
an election in its first 10 s passes the shard straight to a replica that is warm or over 20 s old.

Controllers may be up to 20 ms apart. Each commit then takes the round trip from the leader to its nearest follower.

## Slow controllers

Every 100 ms each controller times its round trip to every other, and tells them the results and how busy it is.

| | A slow link or a stalling machine | A machine that is short of CPU |
|---|---|---|
| Measure | A replica's round trip to its nearest fellow, as the median of the last second | Its speed over the last 2 s: the time in which it had a core, and the viewers that it serves per busy second. A viewer that it leads counts twice |
| Too slow | Over twice the best replica's plus 8 ms, for 0.4 s | At most 72% of the others' median for 4 s. Slow work counts only while it is also busier than they are, by 30% and by a tenth of its time |
| Response | It hands its shards to other replicas, about a second after it became slow | Its *share* falls in proportion, to 20% at the least, and leads and replicas [move](#moving-shards) to match |
| Recovery | Within twice the best plus 5 ms, for 3 s. Each relapse within 10 minutes doubles that, up to 192 s | It is tried with a full share after 30 s of being quicker or idler. Each trial doubles the next wait, up to about an hour |

Both responses are logged as warnings. Both compare controllers with each other, so they need three that are up, and distance
or load that all share moves nothing. No share changes in a storm, when even the quickest works half as hard again as over the last minute. Shards count as equal when they are dealt out, so one very large site does not move others away.

## The start-up rule

A controller started from an old copy of its disk looks like any other, and could help elect a leader that lacks
committed entries. So no replica trusts its disk. On every start:

1. It only asks and answers start-up questions. It gives no votes and acknowledges no entries.
2. It asks *all* other replicas of the shard for their term and last entry, counting entries not yet on disk. It does without
   one that has been [shut out](#while-one-replica-is-absent).
3. It adopts the highest term as if it had voted in it.
4. It neither votes for nor stands with a log behind the highest entry, and does not count as serving until it has
   caught up. The leader forgets how far it had come.

None of this needs its state, which it [builds meanwhile](../voting-while-loading.md) in short turns. Until then it serves nothing, gives and saves no
snapshot, and passes on a shard that it wins. The site port and the API open once every shard is built.

If it stays behind that entry for 300 ms with no leader, it asks everyone again: the entry may have died, unsynced, with
its holder. A replica with no state at all does not vote until it has a snapshot, unless another holds its pledge.

### While one replica is absent

A controller is *absent* 0.5 to 1 s after its links have closed, or after 5 s of silence. The other two replicas then shut it out:

1. Each asks the other for a *pledge* to ignore the absent one. The giver stores the pledge before it answers.
2. The asker *holds* the pledge once its own log has all that the giver's had, and stores that too.
3. Nothing can now be decided without the holder, so its answer is all that a restarting giver needs, whatever its disk has
   forgotten. The answer reminds the giver of its pledge. If both restart, both disks must show the same pledge; one that the
   giver has only from a starting holder binds it, but proves nothing.
4. When the absent one is back, each holder strikes the pledge from its disk and then releases the giver. That takes two syncs.

**Limits**

- The rule covers one old, empty or damaged disk per shard at a time, once the shard has three voters. A disk is good again when its replica serves. With two empty or
  damaged disks the shard stops, unless the third replica is still leading, until [`tiercast cluster recover`](../two-lost-disks.md) lets them vote as old disks. With two old disks it can lose entries.
- If a second controller fails before the first counts as absent, and is restarted, their shards wait for the first.
- If a second controller fails after that, their shards wait for the second, even if the first returns.
- `tiercast status` names the controller that is awaited. If it is never coming back, run `tiercast cluster gone ID`. It needs no quorum. The others stop waiting for that
  controller and never listen to it again; started again, it stops itself. The command is refused for a controller that
  is in touch, and if it would leave any shard without a majority. Then only a restore from backup helps.
- Only `tiercast init` creates a cluster. An empty folder joins an existing one when given `--peer`. Founders must be
  initialised with the same members, shards and network; otherwise they refuse each other's links and log why.

## Moving shards

The leading keeper moves one shard at a time until every shard has three replicas on active controllers, and replicas
and leaders are in proportion to the controllers' shares. It writes the move in the directory. The shard's leader then adds the newcomer as a
learner, promotes it once it has caught up, hands over if it is itself leaving, and drops the old replica. Any later leader
carries on from the directory and the log, and sends a learner nothing until it has committed in its own term. A move whose newcomer is down for 10 s is undone.
`tiercast status` shows each move, and one that has taken 30 s no longer holds up the next.

Between the promotion and the drop a shard has four voters, and needs three. If both the newcomer and the old replica die then,
declare both gone. The other two then decide alone, which is safe because every majority before, during and after the move includes one of them.

A controller that has been down for 3 minutes is *lost*, and its replicas move to others if there are more than three. It stays a
member, and is given shards again if it returns. A move starts only when the shard is served, and each of its other replicas is up or declared gone. Draining is refused if fewer than three
controllers would remain.

## On disk

| File | Holds |
|---|---|
| `directory` | The newest directory, and whose folder this is |
| `raft-v1-NUMBER.log` | One log for all shards, so that one sync serves them all. Files of up to 8 MiB, zero-filled ahead of use |
| `shard-N.snapshot`, `keepers.snapshot` | A shard's state, members, term, pledges and last entries, and the log position from which to replay |
| `*.damaged` | Files set aside at start-up. Delete them once the controller serves again |

A log file is a series of batches: magic, CRC-32C, length, position, then records behind their lengths. A snapshot file is
magic, format, chunks behind their lengths, and a CRC-32C; it is written under another name and renamed. Records and
messages are defined in [`central/replication/src/main/protobuf`](../../central/replication/src/main/protobuf/tiercast). A file or peer of an
unknown format is refused with both versions named.

A shard is saved when its log has outgrown its last snapshot. Snapshots are encoded 64 KiB at a time between other work,
and synced 512 KiB at a time. A leader keeps up to 16 MiB or 16,384 entries per shard in memory for an absent follower, and
after that streams it a fresh snapshot.

| Fault | Outcome |
|---|---|
| Torn last write | Cut off. It was never acknowledged. |
| Bad byte in a snapshot | That shard is set aside and copied from its leader. |
| Bad byte in the log | Every shard is set aside and copied. In the log's last batch it cannot be told from a torn write, and counts as an old disk. |
| Bad byte in `directory` | Fetched again with `--peer`; without it the controller stops and says so. |
| Damage to a shard with no other replica | The controller stops with the cause and changes nothing. |
| Full or failing disk, or 512 MiB waiting for it | The controller stops with the cause. |

| Limit | |
|---|---|
| Controllers | 64 |
| Shards | 1,024 |
| Entry or snapshot chunk | 8 MiB |
| Settings | 7 MiB |
| Snapshot of one shard | 1 GiB |

## What is MicroRaft's, and what is ours

[MicroRaft](https://microraft.io) matches and truncates logs, compares them in a vote, grants one vote a term, and applies changes of
members. The rest is Tiercast's, and sets the library's internal state directly:

| Ours | Where |
|---|---|
| What is synced before which message | `StoreAdapter`, `RaftEffectRunner`, `ShardReplica` |
| Who may vote or stand. Votes are not stored; a replica that starts takes its term as voted in | `StartupRule`, `Succession`, `AbsencePledges` |
| Which copies count towards a commit: the leader's once synced, and three of four voters | `CommitCount` |
| Each follower's match and next index, after a restart or a rejection, and to send entries ahead | `Followers` |
| Roles, all timers, snapshots, the log and the links | `RaftCore`, and the packages around it |

A replica therefore refuses to start on any version but 0.9. To move to another, read its source against this table and
`RaftCoreTest`, run the checks below, and change the version in `pom.xml` and `RaftNodes`.

## Checking and measuring

`tools/model/check` needs `spin` and `gcc`. It searches every state of [a model](../../tools/model/replication.pml) of one shard with
elections, restarts from old and empty disks, asking again, loading, pledges, an append in flight, and a move that may be undone or lose two
members. No term may have two leaders, and no later leader may lack a committed entry. Whenever the faults end, a leader must be electable.
It then shows that each of fourteen planted bugs is found. Each search has some of those features, and at most two elections, two restarts and
one pledge; `--long` widens that. The model is separate from the code, and leaves out timers and out-of-date directories.

```sh
./mvnw -Dquick -pl :tiercast-replication -am test -Dtest=RandomFaultsTest -Dseeds=1000
```

Each seed plays overlapping faults on the real code in simulated time: crashes, power loss of one or all, pauses, partitions in
either direction, reset and slow links, slow loading, and slow, old, empty or damaged disks; in odd seeds while shards move. It plays them again
around a controller that comes and goes. It fails if an entry that any replica applied is lost or changed, or if the cluster
does not settle afterwards. `-Dseed=N -Dseeds=1` replays one.

```sh
./tiercast --version && ./mvnw -q -Dquick -pl :tiercast-replication -am test-compile
java -cp 'cli/target/tiercast/lib/*:central/replication/target/test-classes' \
  tv.tiercast.replication.bench.ReplicationBenchmark 3
```

This measures replication alone: three processes with TLS and fsync, 12 shards and 7 MB snapshots. The figures are from three runs
at commit 46edfdf, with the G1 collector, on one 32-core AMD EPYC virtual machine. What viewers see is in [performance](../../docs/performance.md).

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
