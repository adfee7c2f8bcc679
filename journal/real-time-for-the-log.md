# Real time for the log

**Problem.** When five million viewers lost a data centre, one survivor answered its leaders a second late for five seconds, and 129,000 requests were refused. Its three shard threads ran for 0.4 cores together and waited for 1.8, although they had nice -5 and a core was idle. The links' eight threads, the collector, the compilers and the history all wanted cores at once.
A weight decides how much of a core a thread gets, and not how soon. A shard's thread wakes thousands of times a second, and waited for somebody's time slice at each.

[An earlier trial](a-records-way.md#what-lost) of real time had gained nothing at the median in the evening, and had some changes of leader with no fault. It had not looked at the tail, or at faults.

## Five priorities within one run

Hosts differ more than builds do, so a script changed the threads' priorities every 8 s within one run, five times round. 3,000 synthetic sites made 72,000 requests a second, 10 ms from three controllers of 8 cores with disks. Hosts took up to one core of each. A figure is the median, over the five rounds and three site machines, of the usual second's.

| Shards, datagrams and the log's writer | The history | A store, p50 / p99 in ms |
|---|---|---|
| Nice 0, but the writer -5 | Nice 10 | 38 / 97 |
| Nice -5, which was nearly the product's setting | Nice 10 | 36 / 90 |
| Nice -5 | `SCHED_IDLE` | 32 / 77 |
| **`SCHED_FIFO`** | Nice 10 | 33 / 64 |
| `SCHED_FIFO` | `SCHED_IDLE` | 34 / 61 |

## Through faults

`restarts` then ran twice at two million viewers on the same machines and build, the second time with a script that set `SCHED_FIFO`. These are single runs, and the lab's viewers ran later in the first.

| p50 / p99, ms | Nice -5 | Real time |
|---|---|---|
| The limit | 16 / 80 | 19 / 89 |
| Joins | 69 / 6,193 | 54 / 1,401 |
| An operator's cut, as a controller fails | 565 / 3,015 | 241 / 627 |
| Refused as cut off | 1,388 | 69 |
| Changes of leader with no fault | 0 | 0 |

## The decision

Those five threads run in real time (`Urgency.STORING`), on a machine that has a core to spare beside them. The lanes' rule would not do. It takes real time from all for a second when one is busy, and withholds it from one that is behind, which is just when a restarted controller needs it. So each answers only for itself: it is an ordinary thread for 250 ms after it has used three quarters of a core.

The history keeps nice 10. `SCHED_IDLE` adds little beside real time, and could starve it until its spool overflows.

**What it costs.** [A tester](testers/real-time-for-the-log.md) put three controllers and the whole lab on six crowded cores. Joins and operators' cuts were quicker there too, but the lab's viewers ran twice as late, and links' cuts took 38 and 121 ms in place of 30. It saw one probable spin, which the governor ended.
