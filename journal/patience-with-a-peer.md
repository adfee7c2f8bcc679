# Patience with a peer

**Problem.** Controllers took a peer for dead after 25 ms, and false alarms could stretch that only to 130. That was [chosen](succession.md#how-long-to-wait) when every cut waited for a leader.
With two million viewers on 30 slow machines, saturated controllers changed a shard's leader 170 times in a minute. Each change made its sites repeat their appends, which added to the load.
One controller's log shows the course. For a minute and a half its peers came back within some 40 ms of an alarm, and then the collector stalled them for 0.4 to 2 s at a time.

Reading the code showed that six rules could turn load into a move.

| Rule | Was | Is |
|---|---|---|
| A peer is down | After 25 to 130 ms. A silence of over 250 ms earned nothing, since it was taken for a fault. | After 100 ms, or what it has earned, up to 2 s |
| The close watch | A link's cut began it too, so a wide shortage made every follower impatient just as the load came. | An operator's cut begins it, and it takes away nothing that was earned. |
| A shard is stuck | After 1.5 s | That, plus what its leader has earned |
| A leader resigns, or sends its entries again | After 1 s | That, plus what the follower has earned |
| A leader is slow | By the median of nine round trips, which stalls raise | By the quickest of five, which shows the path |
| A shard is handed back | To any quick heir, 3 s later | Not to one that has earned over 500 ms |

Three of these have changed since.

- An operator's cut now [waits for the third-longest silence once](copies-feed-an-overload.md#the-causes), and not four times.
- A leader [does not resign](a-starved-voter.md) for 10 s while the follower that it needs has a pulse.
- A delay that [comes and goes](a-quick-restart.md#a-queue-is-not-a-slow-path), or that [follows a peer's fault](a-records-way.md#no-handover-for-a-faults-queue), makes a leader slow only after 12 s.

## What a peer earns

A peer earns about four times the third-longest silence that it has come back from in the last 15 s. It is also given its longest, if that was under 100 ms.

| Option | Outcome |
|---|---|
| A multiple of the longest silence, as [the forwarder has](overload-is-no-failure.md#what-patience-costs) | Not built. After one real pause of a second, the next failure would cost 2 s. A controller that had been isolated would wait that long for both its peers. |
| A fixed wait of 2 s | Not built. Every lost machine would hold joins for that long. |
| The third-longest (kept) | Two faults cost nothing afterwards, and overload supplies three silences at once. |

The least wait is 100 ms, so that a collector's rare pause of 50 ms needs no history.

## Measured

These times are simulated, and so the same in every run. In `SlowControllerTest` the three controllers stall in turn, for times that grow from 40 ms to 1.8 s.

| | Before | After |
|---|---|---|
| Terms that a shard goes through in those stalls, on four seeds | 42 to 44 | 0 |
| The longest gap between commits when a leader is killed, as `SuccessionTest` bounds it | 20 ms | 20 ms |
| When it is paused, loses power or is cut off, while an operator's cut waits | 50 ms | 50 ms |
| The same with no cut | 50 ms | 125 ms; two pauses took 106 and 107 |
| A power loss straight after those stalls | | 2,025 ms |

The last row is the price. Sites must still learn within 2 s that they are cut off, so a replica stops saying that it is served after 150 ms of silence, whatever the peer has earned.

## A wrong guess

I expected the longer wait to matter only when both followers wait. Two tests showed otherwise: if only one had heard of the cut, or seen the link close, the election took 92 to 108 ms.
A follower's report of a vacancy now makes the other watch closely too.

## What is left

A first stall of over 100 ms, with no smaller ones before it, still costs an election. Nothing tells it from a pause.
