# Cuts go first on a lane

**Problem.** [After the switch-over](the-switch-over.md), a lone site's link cut took 8 ms where it had taken 6, and a storm 42 to 45 ms at p99 against 29 to 31. The uplink fitted as soon as before.
`tiercast stages` put the loss in *confirm*, between the forwarder's delivery and the agent's reading of it.

**Cause.** The planner now runs on the lane. A cut makes its survey stale, so the next turn surveyed and reviewed the whole site, and that turn came before the lane looked at its sockets.
In a storm, each site that was confirmed also wrote its summary, which looks at every viewer, ahead of the next site's confirmation.

**Decision.** `CutsFirst` knows which of a lane's sites wait for the forwarder. While any does, the lane plans nothing and writes no summary, and its sweep stands aside as it did before.
That lasts 25 ms at most, and cannot start again until no cut is left, so a slow disk or a flapping link cannot stop the planning.

## Measured

One agent, its standby and 17 sites of 667 viewers ran with three controllers on five cores of a busy machine. All had the quick compiler alone, as a site has by default, and their disks in memory.
Eight sites were cut to 30% of their need one after another, and then eight at once. The builds took turns, and times are in ms.

| | Before | After |
|---|---|---|
| A lone site, the median of eight medians | 6.9, 6.9, 7.4, 6.9 | 4.6, 4.2, 4.5 |
| The worst p99 of those eight | 9.8, 9.1, 8.5, 9.3 | 7.1, 5.3, 6.2 |
| *Confirm* in the first of those cuts | 2.5, 3.7, 2.5, 3.7 | 1.0, 0.5, 0.5 |
| Eight at once, p99 | 26, 29, 29, 25 | 18, 23, 19 |

The later build also had [the standby's new rule](a-standbys-cut.md), which plays no part in these cuts. We ran neither 0.5.0 nor a storm of 60 sites beside them.

## What stands before 15 ms in a storm

A lane spends about 2 ms on each site: 0.7 to plan and send, and the rest to seal some 430 datagrams and move their sessions. The kernel takes another 2.8 ms of CPU [to send them](telling-in-a-burst.md), on up to four threads.
Moving the sessions only after the last burst would shorten the lane's part, but by our estimate the senders would then end just as late, so we did not build it.

## Wrong guesses

We had suspected the copies of the ledger in `Chain` and `InstallValidator`, and the owner's applying a cut twice. The stages that hold the forwarder's check and the owner's second application now take 0.5 ms each, with their wake-ups and TLS.
We had also suspected the append, which leaves before viewers are told. It still does, and is written while the forwarder syncs.
