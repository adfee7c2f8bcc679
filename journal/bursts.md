# Mass channel changes and very large sites

The goals were a p99 of 1 s when 200,000 viewers change channel within a second, and 150 ms for a cut at a site of 50,000. **Neither was
shown to be met.** All runs shared a 32-core machine with a load of 40 to 100, where the lab's own viewers ran up to 400 ms late. CPU
profiles (async-profiler) and counts of datagrams guided the work; the times below only show where it stood.

## What the profiles showed

For channel changes the load of one lane was kept, 25,000 viewers, and the fleet cut to a quarter. Two bursts fell in the 12 s profiled.

| Where | Finding | Change |
|---|---|---|
| The announcer | Each installed record made it walk all of the site's unconfirmed viewers: 1,250 of the lanes' 7,570 ms | A heap by due time, after which all telling outside answers took 370 ms, and the lanes 6,020 |
| Repeats | An answer's assignment was repeated after 50 ms, while its confirmation still stood in the socket | After 400 ms, since the viewer asks again by itself |
| Hellos | Viewers said Hello in the burst. A late report draws a call for one, and a backlog makes every report late | No such call while the lane is behind. Its effect was not measured |
| The planner | 7% of the shards' loops | None |

A lane spent about 40 µs on a channel change before, so 25,000 in a second filled it. p99 was 2,200 ms before and 1,780 after the first two
changes, which is within the noise.

## A site of 50,000

A deep cut moves about 40,000 viewers. The forwarder had the record after 180 to 590 ms, and the viewers had heard 250 to 400 ms later.
One thread tells them all, at about 5 µs a datagram, so that step alone is over the goal. Sending from several threads is the next thing
to try. The lab also hears a site on one thread, and would have to change with it.

Neighbours on another lane and shard saw a p99 of 40 to 90 ms. Those on the same lane or shard saw 280 to 730 ms. Under shortage the
planner rebuilds each touched channel's audience for every record, which kept that shard's loop 30% busy.

| Tried for the neighbours | Result, two runs each | Kept |
|---|---|---|
| No repeat while earlier tellings' confirmations are still arriving (`0954c9b`) | 382,000-387,000 datagrams sent, against 383,000-400,000 | No |
| A lane that is behind tells 160 viewers a turn, fewer than it reads (`6efeb4c`) | 37,000-63,000 datagrams dropped, against 56,000-59,000; neighbours' p99 392-660 ms, against 355-405 | No |

One wrong guess: the profile put half of the planner's time in `Measurements.asOf`, and its set of ignored viewers was blamed. No sample was in
that set. The time is spent in the method itself, once for each viewer of a channel, and is probably cache misses.
