# Commits in rounds

## The problem

A calm request took 29 ms at the median [at full size](where-the-time-goes.md), against a limit of 13. The controllers chose one wait of that: a busy shard took in records only on a beat of 5 ms, [to share a commit](sharing-a-commit.md). With no round trip to the sites, a store took 4.9 ms at the median, of which the commit was about two.

## The design

`CommitRounds` gates the inboxes of all the shards that a controller leads. A round begins at once if none is under way, and otherwise when the first entry of that one commits. So all those shards share one sync and one write to each follower, and rounds grow by themselves on a slow disk or a starved machine. They begin at least 1 ms apart, and at most 5 ms, so that controllers far from each other still overlap them.

## Measured

`tools/controller-load.sh` ran 3,000 sites on 20 links, at 11,000 records a second, against three controllers of four cores with blind storage. The machine had 32 virtual cores and one disk, and ran nothing else. The two builds alternated, three times each. The newer also had [the quicker start](a-quick-restart.md).

| | The beat of 5 ms | Rounds (kept) |
|---|---|---|
| A store at the median, ms | 4.9, 4.8, 4.9 | 2.3, 2.3, 2.2 |
| Its p99 in a usual second of calm | 8 to 10 | 5 to 7 |
| A burst of 84,000 a second, p50 / p99 | 7.3 / 88; 7.0 / 56; 6.9 / 40 | 5.6 / 40; 6.0 / 45; 5.1 / 50 |
| Three controllers' cores in calm | 3.7, 3.5, 3.7 | 5.6, 5.4, 5.4 |
| In the burst | 6.0, 5.8, 5.8 | 7.0, 6.7, 7.1 |
| Packets a second between them, in calm | 8,000 | 23,000 |

**The price is 1.8 cores in calm, whose goal of 2.5 was missed already.** We pay it, since the wait is the main job's figure, and a busy controller makes fewer rounds. The burst's p99 did not change beyond its spread, and misses its goal of 8 ms. We did not trace it.

## What else was tried

Two clusters shared the machine and its disk in these runs, and their drivers were nearly full. So only the medians and the counts are of use.

| Each shard by itself | Median, ms | Cores in calm | Packets a second |
|---|---|---|---|
| The beat of 5 ms, three runs | 5.8 to 6.1 | 4.2 to 4.5 | 8,000 |
| A beat of 1 ms, and one entry under way (`0231d20d`), three runs | 3.0 to 3.2 | 6.5 to 6.7 | 28,000 |
| The same with 2 ms, one run, on the disturbed half of the machine | 4.7 | 5.6 | 17,000 |

With a beat of 1 ms a leader's shards fell out of step, and every beat was a round for one of them. One clock for all of them saved about a core.

## Half of the packets are empty

I expected four packets for a round, and counted eight. I first blamed writes that had been split. But each direction has its own connection, so TCP has no answer to carry its acknowledgement, and sends one for each frame. The pulses' 2,400 packets a second count twice in the same way. That fits all three rows above; no capture was taken.

Answering on the asker's connection would halve them. It was not built. The start-up rule needs all that a peer said before a restart to come before its question, and one connection gives that for free. Each controller now passes about 8,000 of these packets a second each way, of the 100,000 that the cluster's machines can.

## More threads for a burst

Shards spread over at most four threads, and the burst at full size kept those 80% taken while two cores idled. With more than four cores each of twelve shards now has its own, which starts only when its family's thread is crowded. These runs had four cores, so **that gain is not measured**. The fourth link to each peer carried nothing, and is gone.

## A bug that the new timing showed

A follower heard of an urgent commit only once no later urgent entry was open. If the leader hung just then, the follower did not know the site's load, took an operator's cut for harmless, and waited 100 ms for the leader in place of 15. [An earlier trial](storing-while-starved.md#what-lost) had met that and left it untraced. Each urgent commit is now told.
