# Version 0.2.0 at full peak

## The problem

The new planner, the standby agents and the stricter checker had run with 100,000 viewers at most. We ran them with 2 million on separate
machines, in turn with 0.1.0 (`4f030bc`). [The manual](runs-of-0.2.0.md#the-full-fleet) has the method. Fleet A had 20 site machines.
Fleet B had its own controllers, and 20 site machines at first, then 40. A loop that took 0.16 s on the quickest machine took 0.44 s on the
slowest, and a machine's speed changed within the hour. Each fleet had one or two slow controllers. Every datagram between machines went through a
tunnel, which spent about 5 µs of the machine's own CPU on it.

## Every run

In the order in which each fleet ran them. Times are p50 / p99 / max in ms. The builds are *first* (`4fe0033`), *repeats* (that with the change
of `56009d1`), *paced* (the code of `4be1830`) and *last* (`877acea`). Version 0.1.0 is judged by its own, milder checker.

| Fleet | Build | Eight storms, with | Seed | Time-to-fit | Join p99 | Cold start, s | `priority`, `fresh` |
|---|---|---|---|---|---|---|---|
| A | first | controllers killed | 311 | 109 / 311 / 1,089 | 82 | 38 | 79, 3 |
| A | 0.1.0 | the same | 311 | 64 / 158 / 246 | 35 | 17 | 0 |
| A | first | controllers paused; two machines profiled | 321 | 48 / 109 / 891 | 49 | 37 | 161, 2 |
| A | first | controllers killed; no standbys; two machines profiled | 311 | 74 / 177 / 978 | 57 | 20 | 10, 1 |
| A | 0.1.0 | controllers paused | 321 | 41 / 84 / 216 | 32 | 22 | 0 |
| A | 0.1.0 | controllers killed | 312 | 92 / 258 / 314 | 67 | 23 | 0 |
| A | paced | the same | 312 | 177 / 1,313 / 1,418 | 620 | 32 | 8, 0 |
| A | paced | controllers paused | 322 | 51 / 121 / 345 | 55 | 43 | 55, 0 |
| A | paced | controllers killed | 312 | 101 / 1,112 / 1,289 | 315 | 40 | 0 |
| A | 0.1.0 | the same | 312 | 113 / 262 / 322 | 54 | 24 | 0 |
| A | last | no fault | 1 | 32 / 81 / 336 | 44 | 42 | 1, 0 |
| A | last | no fault; no standbys | 1 | 31 / 56 / 187 | 28 | 19 | 0 |
| A | 0.1.0 | no fault | 1 | 31 / 54 / 110 | 26 | 23 | 0 |
| B, 20 | first | no fault | 1 | 30 / 62 / 883 | 42 | 37 | 75, 0 |
| B, 40 | last | controllers killed | 313 | 93 / 313 / 395 | 66 | 29 | 1, 0 |
| B, 40 | 0.1.0 | the same | 313 | 84 / 268 / 329 | 47 | 18 | 0 |
| B, 40 | last | controllers paused | 323 | 61 / 148 / 252 | 53 | 27 | 3, 0 |
| B, 40 | 0.1.0 | the same | 323 | 56 / 113 / 171 | 42 | 17 | 0 |

Only the last two had changes that no fault provoked: 75 sites changed agent in the first, and 500 changed controller in the second. Fleet B also failed agents:

| Site machines | Build | Agents | Time-to-fit at their sites | Longest request | Needless takeovers, in sites | Lab's lag p99 | `priority`, `fresh` |
|---|---|---|---|---|---|---|---|
| 20 | first | 5 killed | 299 / 641 / 1,052 | 23,871 | 600 | 2,189 | 4,045, 1 |
| 40 | first | 5 killed | 231 / 444 / 520 | 3,484 | 0 | 2.4 | 11, 0 |
| 40 | repeats | 20 paused; one machine profiled | 179 / 638 / 654 | 4,669 | 0 | 2.2 | 18, 2 |
| 40 | paced | 20 killed | 179 / 402 / 702 | 1,961 | 74 | 5.5 | 0 |
| 40 | paced | 20 paused | 167 / 381 / 645 | 8,073 | 150 | 1.8 | 5, 0 |
| 40 | paced | 20 machines lost | 166 / 251 / 325 | 1,882 | 0 | 4.8 | 4, 0 |

The first three had a fault every 14 s, and the others every 7 s. The 20 kills also had 2,000 unprovoked changes of a site's controller. No run broke
any other promise. One run is left out because the controllers of the run before were still up, and two were stopped as they began, to free the machines.

In the first row the lab itself was seconds late. Viewers normally reach their agent over loopback, and after a takeover 100,000 reports a second
cross the tunnel, which dropped 450,000 datagrams on one machine. That is why we doubled the site machines.

## What we mended

- **Every storm had viewers that waited over 820 ms.** Some lane falls behind for a moment in any storm, and it then put each repeat of a lost
  move off for 800 ms. A repeat now goes 50 ms after the lane has caught up (`56009d1`). The longest wait in a series of pauses fell from 891 to 345.
- **The `fresh` findings were the lab's.** A viewer "with no report above 6,145 kbit/s" had reported 12,000 and more. Two notes of its bounds
  were written in the wrong order when the lab had a backlog (`1cc883d`). We had first suspected the link filter. None has been seen since.
- **Calling viewers over flooded the new owner.** Each call draws a Hello, a confirmation and a check-in, so we cut the pace from 20,000 a second
  to 5,000 (`4be1830`). The evidence is weak: the longest request fell from 3.5 to 2.0 s for kills, and rose from 4.7 to 8.1 s for pauses, while the client's
  retries changed too. It has a price, since viewers stay unmeasured for longer. At one site a needless takeover came 3 s after a budget had
  returned, and three viewers were not raised in time.

## What is still wrong

- **`priority` in the cold start.** The checker prints five findings of a run. All that it printed, but for those three, fell before the
  first audience had joined. Most are a viewer on an ample link that is lowered a step, as `CONSOLIDATION`, on one of the three most watched channels of a
  nearly empty site. We infer that its reports were shed or dropped, so that its ceiling was its present tier when `max_groups` closed that group. Thinning
  later (`7f0ab11`) cut the count, but the checker cannot know what a full socket dropped.
- **Standbys double the cold start, and slow storms and joins,** on site machines of 4 cores. Compare the two last runs without a fault. Four JVMs
  compile at once, and check-ins and copies of installs cross the tunnel. Profiles of a controller's cold start, an agent's storms and a takeover showed no single hot spot.
- **A kill 10 s after another controller's restart can cost over a second.** Every commit then needs the new controller, which on a slow machine
  is still compiling. The times of the takeovers and the controllers' CPU point to that, but we did not prove it. It used nearly all of its 4 cores for 10 to 25 s, and 0.1.0 for about 7 s.
  We wrongly guessed first that shards were no longer handed back; 0.1.0's victims lead as many sites.
- **Requests wait over a second after many takeovers,** not only on the slowest machines. Most are answered `AGENT_CHANGED` after 1.0 to 1.3 s. A lane that
  is behind answers a viewer's Hello only once in 0.5 s, which may be why. We did not trace it.
