# The first storm ran on cold code

In every early run the first cut was three to five times slower than the rest. A controller at peak runs the code for joins all day and the
code for cuts never. Set-up and hardware are in `record-pipeline.md`; each cell is the slowest of 60 sites in one run.

| | First storm, ms | Fourth storm, ms |
|---|---|---|
| No warm-up (`ef82e09`, ZGC) | 209, 162, 159 | 45, 41, 24 |
| 60 storms on eight made-up sites at start (`4a18af8`, ZGC) | 124, 51, 72 | 46, 30, 36 |
| The same, after the beat was added (`97c4cef`, ZGC) | 58, 42, 52 | 30, 29, 26 |
| The same (G1) | 80, 46, 41 | 30, 22, 22 |
| Drills on copies of live sites, for ever (`f6ec99d`, ZGC) | 42, 44, 29 | 19, 29, 22 |
| The same (G1) | 31, 38, 35 | 31, 30, 21 |

I expected the rehearsal at start to be enough. It left the first storm about twice as slow as later ones, and cost 2.8 s of CPU and 6 s of
compiling just when a restarted controller is busiest. The likely cause, not confirmed with the compiler's log, is that code compiled
for made-up viewers is thrown away when real ones take other branches, and only the paths in daily use get compiled again.

A drill copies one live site, restores it into a scratch shard and cuts it through the real inbox, scheduler, planner and encoder. The
first 400 take a third of a core; after that they took 0.01 of a core at 60 sites. They run on a loop of their own, and a shard pays only for the copy.

What is left of the gap may be in code that drills do not reach: the HTTP API, large Raft entries and large TLS writes.

## Agents and forwarders

With real viewers the first storm was still about twice as slow as later ones. One run of 200 sites with
`-Xlog:class+load,jit+compilation=debug` showed why. In the middle of the storm the agent read `Declaration`, `Preview` and eight other
classes from their jars, and both it and the forwarder threw away compiled `Ledger`, `Members` and `SiteRecord` code. `WarmStart` now loads
each process's modules and takes a scratch ledger through 300 cuts, in the background. A controller also grew its heap there, which
[did not work](controller-gc.md#freezes-while-the-heap-grows).

The gain is not proven. The only comparison was 2 million real viewers on one 32-core machine, which could not carry them (generator lag p99
320 to 590 ms). The first storm's median went from 189 and 189 ms (`c8ef6e7`; a third run timed out) to 169, 161 and 154 ms (`2fabc42`), and its p99 from
339 and 351 to 309, 300 and 406.

## A controller that has just returned

In the kill series the slow storms were not the ones with the kill, but the next: the restarted controller had its shards back 3 s after
catching up, and planned a third of that storm while its compiler was still at work. A follower is hidden by the other follower, and a leader
by nobody. Full fleet, 10 kills, one run each:

| The returned controller leads | p99, ms |
|---|---|
| 3 s after catching up | 118 |
| Once its first 400 drills are over | 86 |
| 10 s after that, and until then it loses ties in elections (`7498f57`, kept) | 74 |
| The same, with the compiler's threads at the lowest priority | 88 |

Single runs are weak evidence here: the first row's rule also gave 75 ms once, and 116 over 20 kills. What convinced us was
which storms were slow. The price is that two controllers carry the peak for that much longer, which they can. I expected the last row to help, since the compiler
competes with the shards for four cores. It seems only to have kept the code cold for longer.
