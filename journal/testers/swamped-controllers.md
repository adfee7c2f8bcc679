# Swamped controllers

A model that had written none of this code tested the first version of [the agents' back-off](../a-swamped-controller.md) against its parent commit, and this is its report.

Each run had three real controllers, an owner, a standby and a forwarder, with one web player for each of 6 to 26 channels and data in memory. A proxy on loopback added a steady delay, since the kernel had no netem. Up to three runs shared three cores of an overloaded machine, and stolen time was not measured. Each row is one run of each build, so trust the differences of seconds more than those of tenths.

## Finds

No controller had a backlog of sites' work in any of them. A delay of 300 ms on the site's own line makes it take all three for swamped.

| Fault | Before | After | Cause, by reading |
|---|---|---|---|
| The round trip rises by 300 ms for good, and open TCP connections pass nothing more, as behind a backup uplink's NAT. | Channel changes are refused for under 6 s. | They are refused until about 45 s after the fault, and the owner changes. | A silent link is kept while datagrams are answered late. |
| Behind a queue of 300 ms, the links are reset and dials fail for 1 s. | One change is refused. | All are refused for about 17 s. | One failed dial costs 15 s. |
| A queue of 420 ms towards the site; the worst of 8 cuts by a reading | 0.09 s | 0.45 s | The gap between questions outlasts the lease. |
| The same, for 8 cuts by an operator | 0.62 s | 0.82 s | The same |
| The same behind 300 ms | 0.89 s | 1.04 s | The same |

## What held

- Seven owners were killed or paused while their standbys rested, each with a cut at that moment. Every cut fitted, in 0.05 to 1.74 s, and the standby admitted viewers after 0.8 to 3.9 s. The parent was not run, and the cores were starved, so those times say little.
- After pauses of 1 and 5 s, of one controller or all, the site admitted viewers within 2 s. Two cuts just after one controller's pause took 1.3 and 1.8 s on starved cores, and were not repeated.
- The parent twice fitted no cut just after a pause of 5 s. In three repeats the woken controller answered 503 with `no_effect`, and the script had not repeated its call.
- A controller was killed while it counted as swamped. The site admitted viewers after 0.55 s, and after 0.51 s with the parent.

## The changed test

`IdleTrafficTest` is as strict as before. Its calm ceiling falls from 14.5 frames to 10, and its floor from 10 to the 6 that a resting standby leaves. The other cases keep their bounds. This was read, and not run.

## Not tried

A shard that moves to other controllers, the change to `Slowness`, and silent links between controllers. Restarts of swamped controllers took 16 to 105 s here, which is longer than the back-off that they should have shown.
