# In a burst, requests heard nothing for seconds

**Found by** the `stress` tester, a model. It is what `burst-collapses-a-lane.py` still showed once [the collapse](burst-collapses-a-lane.md) was mended.

**How it showed.** 45,000 of a lane's 50,000 viewers changed channel within 5 s, with every budget binding. 11,815 requests had no answer within 2 s, not even `pending`, and the slowest took 4.2 s.

**A wrong guess.** We suspected the kernel's socket. It does overflow at 125,000 viewers on four shared cores, but at this size it dropped no request, and was empty most of the time.

**Cause.** The lane reads a crowd's datagrams into a backlog of its own, and worked on that for at most 5 ms in each round. Planning and reports took the rest, however long the backlog grew. A request is told `pending` only once it has left the backlog, and until then its viewer keeps retrying, which feeds the backlog.

**Fix.** A datagram that has waited 400 ms is handled before other work, for up to 50 ms at a time.

**Result.** In the same case no request waited over 1 s for its first answer, and the burst was worked off after 7 s, in place of 11. That is one run each, on four cores that the controller, the forwarder and the crowd shared.
At 125,000 viewers those cores are too few, and the kernel drops requests with or without the fix. One such run with the fix, spoiled further by a profiler's start, decided next to nothing for 10 s, since answering now goes before planning. It then recovered.

**Test.** `DatagramBacklogTest`.

**Cost.** While datagrams are overdue, a cut can wait 50 ms for the lane, in place of 5.

## At 125,000 viewers it is open

The `load` fixer, a model, played the tester's burst with the lane's thread pinned to one core, beside no, one and three busy loops. [The manual](../../docs/performance.md#sizing-a-lane) has the figures. `net.core.rmem_max` was 4 MiB, a quarter of what the manual asks for.
With a whole core the lane decided about 5,000 requests a second, with half about 1,200, and with a quarter mostly under 100. The kernel then dropped datagrams from both sockets. Once the loops had ended, the lane caught up in 17 to 22 s, and after the quarter in 44 s.

- **The wait.** The backlog is bounded by a count and not by time, and nothing answers a request more cheaply when it is long. `DatagramBacklogTest` shows that as an expected failure.
- **The order of refusals.** At half a core, 481 of 46,609 refusals were of `critical` viewers, who were 2% of the audience. That is not traced. One lead is `MissedRides`, which refuses whatever the priority. Another is that a site's next 128 requests are planned in their order of arrival.

**No fix was tried,** for lack of time. Reading no reports while requests are overdue would free the CPU, but would leave every viewer unmeasured.
