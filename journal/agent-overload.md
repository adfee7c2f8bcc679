# An agent that falls behind

## The problem

On two cores with 80,000 viewers, viewers were never told their assignments. Shedding began at a fixed 250,000 reports a
second, which a starved lane never reaches, so the kernel did the shedding, and it drops requests and Hellos as readily as reports.

A test of the new backlog count showed a second cause. The port was meant to read four batches of 64 datagrams in a turn, but
Netty counts datagrams and not batches, so it read one. Between any two it ran all its timers and tasks.

## What we chose

The measure is how many datagrams the lane has read without finding its socket empty. It needs no clock, and means the same
on any CPU and with any buffer. Past 2,048 the lane gives up what it can (`DatagramShedder`): at first most reports (but see below), recalls of quiet viewers,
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

## Why it still did not recover

With all 80,000 viewers on two cores, throughput fell almost to nothing and stayed there after the load had gone. Profiles showed nothing slow.
Counting datagrams by kind did: in 5 s the viewers sent 259,000 check-ins, 167,000 Hellos and 157,000 requests, for 838 admissions. Retries stopped
growing at one a second, each drew a check-in and its answer, and the sum was more than the agents could read. So the overload fed itself.

| Loop | What broke it (`8835bea`, `7f0ab11`, `3dde897`) |
|---|---|
| Five retries went out before a slow agent could answer the first | The first pause is the agent's last reply time, and `PENDING` comes at once behind a late request |
| A crowd retried each second for ever, to both agents | Pauses grow to 8 s. Check-ins go with the first retries only, and not while the agent answers |
| After a Redirect, requests and Confirms went to an agent that could not date them | Only Hellos go until the Welcome |
| Late reports drew Hellos, and slow Welcomes drew more | 500 such calls a second, and a viewer that stays slow asks ever more rarely |
| Every request under way was copied to a slow leader each second | No copies while its answers are coming |
| The lab went on sending while answers waited in its inbox, and a full inbox overwrote the datagram being written | It hears first |

Each row below is one run, on two cores of a machine at a load average of 40 to 100. The rows after the second ran at a raised priority, to keep other
work off those cores, and wait for a shrinking backlog, so only the large differences mean anything.

| | Cold start, s | Never told | Never settled | Median request, s | Lab late by, s | `priority` | `budget` |
|---|---|---|---|---|---|---|---|
| 0.1.0, with its laxer checker | 188 | up to 2,410 | 254,645 | 69 | 45 | 0 | 6 |
| `fc5dbea` | 127 | 0 | 161,343 | 91 | 10 | 73,619 | 0 |
| `3dde897` | 41 | 0 | 0 | 29 | 3.6 | 35,030 | 0 |
| The same, agents at nice 8 and the rest at 12 | 46 | 0 | 0 | 23 | 5.4 | 21,715 | 5 |
| `3dde897` again | 57 | 0 | 0 | 25 | 8.5 | 31,383 | 0 |
| Agents at nice 4 and the rest at 7 (kept) | 46 | 0 | 0 | 17 | 10 | 38,411 | 0 |
| `3dde897` without standbys | 19 | 0 | 0 | 5.5 | 3.0 | 2,006 | 4 |

**Standbys hurt** on shared cores. They add check-ins, and a starved owner that misses 100 ms of pulses is replaced, which costs a Hello from every viewer.

**One `nice` for all nodes hurt.** The scheduler gives light threads all that they ask, so the lanes got what the controllers' timers left. Running agents ahead
of controllers cut the cold start from over 90 s to about 35. The serial collector halved it too. The price is that starved controllers are slow with cuts:
at nice 3 and 10, as in `3dde897`, the median time to fit was 3.9 and 6 s, and at 4 and 7 it was 2 s.

**A wrong guess.** Thinning reports looked like the main remedy. Their handling is about a tenth of an agent's time here, the kernel's part is paid
anyway, and a thinned viewer cannot rise, and may be lowered when groups are merged. It now begins only in a lasting overload, from the lowest priority up.

## Still open

The cluster recovers, but `priority` is broken meanwhile. The first findings of each run are viewers that were not raised in time, or were lowered too far, at sites with room to spare.
The likely cause, not confirmed viewer by viewer, is reports that were sent late or dropped by the kernel, which the checker takes to have arrived. In some runs a link's cut also
took over the 5 s that `budget` allows, and in one a cut-off site's refusal came too late. Refusing channel changes early, to leave the cores to reports and cuts, was not tried.
