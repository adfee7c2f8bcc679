# A quicker restart, and a quicker failover

## The problem

[At full size](where-the-time-goes.md) a restarted controller voted after 7 s, and was ready after 13 to 55. The goals are 1.5 and 3 s, and **both are still missed**. A fault held records for up to 3 s, against a goal of 60 ms.

## Where a start's time goes

This is one start on three cores, with ledgers of 600 sites and the class archive, from the log of class loading and a profile.

| Until | s | Then waited for |
|---|---|---|
| The JVM, the command line and the keys | 0.65 | Code that runs once |
| The log is read | 1.1 | The same thread |
| Handshakes with the peers | 1.5 | The log, though they do not need it |
| The settings are compiled, and the replicas vote | 2.1 | The handshakes, though they do not need them |
| The shards are loaded | 6.6 | The compilers took 5.7 s of CPU meanwhile, and the shards 5.3 |
| The API has started | 7.3 | The shards, though only its port needs them |

Without the archive, two cores voted after 3.6 s, and the API's start alone took 2.6. The lab had made none, which may explain most of its 7 s.

## What changed

- Handshakes and the settings' compilation run while the log is read.
- The API starts while the shards load, and opens its port last.
- The history's recorder starts once the shards are loaded. The entries that they replay are no longer encoded for it.
- A shard that is loading visits no sites. It had made a blank one for each, only to replace them all.
- The optimising compiler inlines less, [as at the sites](starting-a-node.md).

## Measured

The runs are those of [the rounds](commit-rounds.md#measured), with blind storage and the class archive in both builds. They had `FAULTS="10:kill:0 12:start:0 24:pause:1 25:resume:1 30:pause:2 31:resume:2"`, and an operator cut 60 sites at 3, 10, 16 and 24 s.

| | Before | After |
|---|---|---|
| It votes after, s | 1.9, 1.8, 1.7 | 1.8, 1.9, 1.7 |
| It serves after | 6.4, 6.6, 5.4 | 4.9, 4.9, 4.7 |
| It is ready after | 7.6, 7.9, 6.3 | 5.0, 5.1, 4.8 |
| A store's p99 in the second of a kill and a cut, ms | 549, 43, 515 | 38, 36, 42 |
| In the worst second of the restart | 63, 48, 45 | 35, 49, 48 |
| In that of a pause and a cut | 554, 547, 538 | 87, 138, 58 |
| In that of a pause alone | 588, 604, 609 | 112, 121, 113 |
| The cut's slowest site beside the kill, ms | 90, 61, 53 | 58, 58, 66 |
| Beside the pause | 73, 87, 76 | 128, 175, 91 |

Each change's own gain is known only from the earlier, noisier runs. There the API followed the shards by 0.2 s in place of 1.2 to 1.9. Less inlining brought loading forward by 1.3 s in one build and 2.6 in the other, in single runs. JDK 25 without its cache was ready 0.3 and 1.2 s sooner.

**Running the first steps side by side gained nothing that shows.** I had expected 0.4 s. On four cores the compilers take what is freed. It is kept, since a log that is read from a cold disk waits for no core, but that was not measured. Nor did the recorder's late start show by itself, though it had been the suspect.

**The cut beside a pause was slower in each pair.** The paused controller's shards had their leaders 15 to 55 ms after its silence was noticed, in both builds, and the only other voter was 12 s old. We did not trace the rest.

## The half seconds were a dropped repeat

Elections took 3 to 20 ms, and yet stores waited for 550. A new leader's name reaches the sites a commit before it may propose. They repeated at once, it dropped those repeats, and each site then waited for its own timer. That is 500 ms at a synthetic site, and shorter at a real one. `EarlyWrites` keeps them.

## A queue is not a slow path

At full size, leaders passed shards on with no fault, since they reached "a majority much sooner" from elsewhere. The delay was a queue in the leader's own network, which then followed the shards. A path's delay is steady, and a queue's is not. So if the slowest of five round trips is over twice the quickest, the delay must last 12 s in place of 0.4. The next full-size evening changed no leader, where the two before had moved 2,000 and 4,250 sites. Those are single runs, which differ in more than this.

## Two cold controllers are not alike

In a later run of `restarts` at full size, a pause was the worst fault, with a p99 of 10 s. Both other controllers had restarted within about 20 s, so they counted as equally cold, and shared the shards by their order. One had opened its site port 0.2 s before, and its sites then changed agent by the dozen. A replica that has started within 10 s now loses that tie. That is tested only in simulation.

## A controller with a slow path to its sites

With a round trip of 400 ms to one controller, joins had taken 905 ms at its sites. Agents now go round it by themselves, and in one run of the same script those joins took 26 ms, or 111 at p99. So its shards are not moved, which would save one short hop and need a second judge of slowness. It sees that most of its sites write through relays, and raises `site_path`.

## What stands in the way

- **Voting.** 1.3 s pass before the first handshake ends, all in code that runs once. Only a JVM that starts with its classes linked and profiled can shorten that.
- **Loading.** It replays up to 40 s of records in cold code, beside the compilers. Snapshots twice as often would halve that, and write 9 MB a second for ever. No record waits for it, since the replica votes and stores meanwhile.
- **A pause with no cut** is noticed after 100 ms, which is the p99 of that second. A shorter patience would [change leaders on starved machines](patience-with-a-peer.md). A kill is no quicker, since Linux frees a large heap for 0.3 s before it closes the links.
- **Controllers with 3% of a core** still store next to nothing. `starved-controllers-break-priority.py` had 770 findings in one run of this build, which we did not read.
- **Priorities were not lowered** for the compilers, the API or the heap's touching. A Java thread that waits for a core holds up every safepoint, and so the whole process.
