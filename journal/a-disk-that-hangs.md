# A disk that hangs

Everything that judged a disk timed syncs that had finished: `AppendLog.lastSyncNanos`, the followers' `sync_us`, the agent's `ForwarderFitness`. A sync that never
ends changed none of them, and heartbeats never wait for a disk, so the node looked well. `DiskWatch` now times the write that is under way, for controllers and forwarders alike.

- **It counts ticks of another loop, not the clock.** A process that was stopped for 10 s in the middle of a sync must not blame its disk when it wakes.
- **It writes when the log is idle.** Otherwise an idle controller with a hung disk stays "serving" until the restart of its neighbour makes it write. After 5 s without a write
  the log puts one zero byte where its next batch will go, and syncs it. Recovery already skips zeros, so the format is the same. A bare sync would not do, since it returns at once
  when nothing is dirty. An empty record would have stopped a forwarder of 0.4.0, which reads a record's first byte.
- **The limit is 5 s.** A declaration is given up after 4 s, so a disk that is slower than that serves nobody. An existing test has syncs of up to 3 s that must still be waited for.

## What the node then does

| Option for a controller | Verdict, by reasoning |
|---|---|
| Stop, as after a failed sync. One tester proposed it, and it is one line. | Rejected. A neighbour that was restarted in those 5 s holds no pledge, and needs this controller's answer to its start-up question. A stopped one gives none, so every shard would wait for the disk. A pause of storage that all three share would also stop all three. |
| Resign, do not stand, and count as not serving | Chosen. It still answers start-up questions, and comes back by itself. |

A forwarder treats the hang as a failed write, for which it already had a path: it delivers from memory, raises `tables_unsaved`, and saves everything again later.

## Cost

One small sync every 5 s on an idle node. A hang is noticed after 5 s, or up to 10 s on an idle node, and `safe-to-restart` can still say yes in that time. If every disk
takes over 5 s for each sync, no leader stays; before, one stayed and its calls timed out.

## Closing that window

`safe-to-restart` no longer waits for the verdict "hung". Each node's vitals say how long ago its disk last finished a write, and an idle node now writes every second. Two silent seconds are an obstacle,
and a yes must still hold once news from 2 s after the call has come. So a disk that had hung before the call always gives a no. A yes takes 3.5 s for a controller, where it was immediate, and 6.5 s for a forwarder, where it took 3.

We weighed asking each node to sync on demand, which would answer at once. For a forwarder that is a new call through the leader and the agent, so there would have been two mechanisms. The extra syncs matter little: by calculation, a usual site's channel changes already cause four a second.
