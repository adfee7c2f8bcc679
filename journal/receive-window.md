# A window smaller than a segment

**Problem.** In the kill series about one storm in twelve had a usual median and a p99 of 200 to 390 ms. That was enough to put three whole
series at 275 to 366 ms, against a goal of 100. Four series of pauses and isolations on the same machines did not show it.

## Finding it

The controllers' logs showed five shards with a new leader at once, and the sixth 150 to 340 ms later, in the same term. So it was no
[split vote](succession.md#a-split-vote). About a quarter of the storm's viewers were late, some of them at sites whose controller had not failed.
A controller has four shard threads, each with its own link to each peer, so one thread or one link had stopped.

| Guess | Test | Result |
|---|---|---|
| A thread was stuck, in the collector or on the disk | A throwaway watchdog that dumped any loop that was 60 ms late | The storm recurred, and no loop was late |
| The network stalled | `tools/network_gaps.py` beside the run | No gap at that moment |
| A segment was lost | The kernel's count of timeouts, read every 20 ms | None |
| BBR paced the burst at an idle link's rate | `ss -tin` every 50 ms | No rate was under 20 MB/s. I had already written the switch to another algorithm, and threw it away |

But the last test caught it. For 200 ms one link had 121,487 bytes queued, *none* in flight, and a peer's window of 55,296 bytes. These
machines have an MTU of 60,000. The next segment did not fit the window, so the sender waited for a larger one; the receiver, with an empty
buffer, saw no reason to announce one; and only the sender's probe timer ended it.

Linux grows a receive buffer when a link is busy, and ours are nearly idle until a storm. In a kill series one survivor has always restarted one storm
before, so its links are new. That would explain why only kills showed it, since older links have already carried a burst.

## Options

| Option | |
|---|---|
| Cap the segment size | Not tried. It would end the stall, but the same samples showed links to agents with 86 KB to send and a window of 59 KB, which costs a second round trip at any MTU |
| Tell operators to raise `tcp_rmem` | Not a fix: the default must be right |
| Ask for a 1 MiB receive buffer on every link (`70feab2`, kept) | Turns off the kernel's tuning, and `net.core.rmem_max` caps it. At the usual cap of 208 KiB the window should still be about three times what it was; we measured only with a cap of 4 MiB |

| 20 kills in each run, on the same machines | p99, ms | Storms with a p99 over 150 ms |
|---|---|---|
| Before (`54b1183`, the same with the watchdog, and a slightly earlier commit) | 277, 275, 366 | 5 of 60 |
| After | 89, 85, 73 | 0 of 60 |

Loopback has an MTU of 65,536, so runs on one machine were open to the same stall. A network with 1,500 or 9,000 bytes would have had only the extra round trip.

**What I got wrong.** I had seen single slow storms before, found [real network stalls](time-to-fit.md#stalls-that-are-not-ours) near some of them, and stopped
looking. Outliers that cluster just above 200 ms are a timer.
