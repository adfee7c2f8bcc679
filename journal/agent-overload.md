# An agent that falls behind

## The problem

On two cores with 80,000 viewers, viewers were never told their assignments. Shedding began at a fixed 250,000 reports a
second, which a starved lane never reaches, so the kernel did the shedding, and it drops requests and Hellos as readily as reports.

A test of the new backlog count showed a second cause. The port was meant to read four batches of 64 datagrams in a turn, but
Netty counts datagrams and not batches, so it read one. Between any two it ran all its timers and tasks.

## What we chose

The measure is how many datagrams the lane has read without finding its socket empty. It needs no clock, and means the same
on any CPU and with any buffer. Past 2,048 the lane gives up what it can (`Triage`): most reports, recalls of quiet viewers,
repeats of assignments, and Hellos that are only retries standing in the queue behind the first.

A socket of its own for requests was the obvious design, and we did not build it. Clients in the field know one port, and
Java cannot steer datagrams between sockets by their content. Moving *reports* to a second port fails differently: they are
how a viewer finds a restarted agent.

Each sender also has a rate of its own. One viewer's Hellos, at 570,000 to 710,000 a second from three processes, beside a
neighbour that changes channel for 7 s, on a loaded machine:

| | Changes completed | Median ms | Longest ms |
|---|---|---|---|
| 0.1.0 | 8 | 166 | 5,917 |
| Now | 58 | 21 | 47 |

## The lab was overloaded too

The first runs after the change were *worse*. They had 48,000 viewers on two cores of a machine at a load average of 50 to 90,
one run each, and other changes landed between them, so only the large differences mean anything.

| | Never told | Requests never settled | The lab's viewers ran late by |
|---|---|---|---|
| 0.1.0 | 1 | 4,770 | 2.5 s |
| Shedding on backlog | 643 | 59,104 | 55 s |
| Recalls of late viewers back off | 657 | 66,885 | 13 s |
| No new [clock reading](viewer-clocks.md) for late viewers; with standbys | 0 | 56,907 | 14 s |
| Nodes under `nice` | 0 | 7,661 | 9 s |

Part of it was our own recalls. The rest was the simulated viewers, who shared the two cores and heard answers over three seconds
after they had arrived. Real viewers have processors of their own, so on a crowded machine the nodes now give way to the lab.

With the lab unstarved and one agent held to 5% of a core for 20 s across a cut (26,000 viewers), no promise was broken, and the
share at goal was back at 94.6% two seconds after the agent was.

## Still open

With all 80,000 viewers on those two cores no promise was broken, but the run did not recover: the lab's viewers ran 74 s late,
and 279,000 requests were never settled. Every viewer had a request open and repeated it each second, so the client now waits up
to 4 s while a request stays pending.

A viewer whose reports are shed, or are late, has no measurement and cannot be raised, while a lower priority that has one can.
The checker knows only that the reports were sent, and counts that against `priority`.
