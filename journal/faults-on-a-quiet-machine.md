# Faults and bursts on a quiet machine

Standbys, slow leaders, slow syncs, the start-up rule and bursts were all built on an overloaded machine, so none had a figure to trust.
These runs had a 32-core AMD EPYC virtual machine to themselves, a fresh one for each series. Version 0.1.0 (`4f030bc`) and the newer commit
took turns, three times, with `tiercast run SCENARIO --json` and seed 5000001. No run was left out. The host had other tenants, and the CPUs waited for it
longest in each series' first pair: 189, 105 and 68 s in all.

Each commit is measured by its own lab and judged by its own checker. The older summary does not split cuts by source, and leaves out sites whose agent is dead.
The older checker is less strict, so its 21 clean runs say nothing against the newer one's findings. Times are p99 / max in ms. *Lag* is the lab's own
at p99, and *failovers* are those after a fault + those unprovoked, counted per site.

Two scenarios have no file. Both have `round_trip_ms: 10`.

- **Agent gone:** 60 sites of 667 viewers for 35 s. At 5 s every link falls to 30% of its need, and 2 ms later the agent of 30 sites is killed for good.
- **Large site:** `large-sites.yaml` for 55 s, with only site 0 grown. At 20 s the operator cuts it to 1,200 Mbit/s, and the 35 others to 30% for 3 s.
  At 35 s its link falls to 300 Mbit/s for 5 s, and 5 ms later its leader is paused for 2 s.

## First series: `4fe0033`, three scenarios side by side

`taskset` gave agent gone 10 cores, `delay-creep.yaml` 12 and `slow-syncs-200.yaml` 10.

| Scenario | Commit | Time-to-fit | Link | Operator | Admissions | Refusals | Failovers | Lag | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Agent gone | `4f030bc` | 349 / 437, live sites only | | | 34,439 / 36,209 | 34,341 / 35,652 | 0 + 0 | 10 | |
| | | 302 / 397 | | | 33,063 / 34,439 | 32,768 / 33,882 | 0 + 0 | 2 | |
| | | 266 / 324 | | | 32,784 / 34,243 | 32,604 / 33,980 | 0 + 0 | 2 | |
| | `4fe0033` | 559 / 650 | all | | 1,196 / 1,995 | 1,314 / 1,601 | 0 + 0 | 29 | |
| | | 524 / 1,122 | all | | 550 / 1,969 | 676 / 918 | 0 + 0 | 27 | `priority` 1 |
| | | 479 / 1,213 | all | | 575 / 1,355 | 435 / 886 | 0 + 0 | 26 | |
| Delay creep | `4f030bc` | 2,058 / 2,060 | | | 809 / 2,558 | 1,237 / 1,255 | 0 + 0 | 10 | |
| | | 800 / 2,037 | | | 811 / 2,142 | 805 / 1,636 | 0 + 0 | 2 | |
| | | 791 / 840 | | | 803 / 1,366 | 903 / 1,305 | 0 + 0 | 2 | |
| | `4fe0033` | 161 / 908 | 132 / 907 | 162 / 908 | 67 / 152 | 72 / 72 | 24 + 0 | 25 | |
| | | 111 / 904 | 93 / 874 | 111 / 904 | 63 / 163 | 31 / 31 | 24 + 0 | 5 | |
| | | 106 / 886 | 107 / 886 | 97 / 871 | 47 / 109 | 52 / 52 | 24 + 0 | 3 | `fresh` 1 |
| Slow syncs | `4f030bc` | 5,595 / 5,595 | | | 6,496 / 10,355 | 5,730 / 7,840 | 0 + 0 | 10 | |
| | | 6,586 / 6,590 | | | 6,685 / 10,273 | 7,766 / 10,224 | 36 + 0 | 2 | |
| | | 5,554 / 5,607 | | | 7,053 / 11,010 | 8,831 / 9,519 | 0 + 6 | 2 | |
| | `4fe0033` | 449 / 1,213 | 450 / 496 | 442 / 1,213 | 433 / 714 | 431 / 433 | 0 + 0 | 25 | |
| | | 401 / 1,191 | 394 / 1,185 | 421 / 1,191 | 423 / 616 | 413 / 418 | 0 + 0 | 10 | |
| | | 422 / 1,192 | 413 / 465 | 422 / 1,192 | 430 / 621 | 426 / 433 | 6 + 60 | 6 | |

## Second series: `4fe0033`, two side by side on 16 cores each

The guess was that agent gone had been short of cores. With 16 it was no faster, and the lab as late.

| Scenario | Commit | Time-to-fit | Link | Operator | Admissions | Refusals | Failovers | Lag | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Agent gone | `4f030bc` | 332 / 370, live sites only | | | 33,358 / 34,669 | 33,653 / 34,472 | 0 + 20 | 4 | |
| | | 189 / 234 | | | 32,408 / 33,849 | 32,063 / 32,932 | 0 + 15 | 2 | |
| | | 123 / 157 | | | 32,489 / 33,686 | 32,440 / 33,358 | 0 + 5 | 1 | |
| | `4fe0033` | 641 / 922 | all | | 387 / 1,196 | 544 / 1,460 | 0 + 0 | 27 | |
| | | 675 / 846 | all | | 433 / 1,925 | 920 / 1,040 | 0 + 0 | 27 | |
| | | 476 / 1,646 | all | | 295 / 1,424 | 864 / 1,382 | 0 + 0 | 26 | |
| `down-and-restart.yaml` | `4f030bc` | 23,282 / 23,511 | | | 28,754 / 29,344 | 25 / 28,951 | 60 + 10 | 24 | |
| | | 22,446 / 22,446 | | | 27,902 / 28,443 | 28 / 28,262 | 140 + 0 | 3 | |
| | | 22,479 / 22,626 | | | 28,099 / 28,934 | 31 / 28,393 | 160 + 10 | 5 | |
| | `4fe0033` | 228 / 1,024 | 137 / 905 | 228 / 1,024 | 140 / 3,682 | 1,222 / 1,985 | 160 + 0 | 10 | |
| | | 111 / 897 | 113 / 885 | 96 / 897 | 92 / 3,783 | 1,222 / 1,268 | 160 + 40 | 3 | `priority` 1 |
| | | 81 / 874 | 74 / 874 | 82 / 872 | 120 / 3,908 | 1,232 / 1,252 | 160 + 0 | 2 | |

## Third series: `4cef137`, each scenario alone on 32 cores

This commit calls viewers over to a new owner at a quarter of the pace. Agent gone got both that and more cores, so its gain cannot be put down to either.
Version 0.1.0 did not play it again. Every run of agent gone since 0.1.0 had 30 takeovers, and no other run had any.

| Scenario | Commit | Time-to-fit | Link | Operator | Admissions | Refusals | Failovers | Lag | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Agent gone | `4cef137` | 236 / 414 | all | | 45 / 386 | 46 / 140 | 0 + 0 | 2 | |
| | | 246 / 430 | all | | 103 / 508 | 292 / 319 | 0 + 0 | 26 | `priority` 1 |
| | | 294 / 374 | all | | 93 / 952 | 25 / 215 | 0 + 0 | 46 | |
| `mass-tune.yaml` | `4f030bc` | 98 / 148 | | all | 2,314 / 3,738 | 2,345 / 3,322 | 0 + 225 | 28 | |
| | | 131 / 154 | | all | 2,288 / 3,570 | 2,460 / 2,953 | 0 + 0 | 34 | |
| | | 172 / 216 | | all | 2,132 / 3,398 | 2,273 / 2,578 | 0 + 0 | 29 | |
| | `4cef137` | 229 / 904 | | all | 910 / 2,945 | 1,376 / 2,216 | 0 + 0 | 170 | |
| | | 110 / 860 | | all | 549 / 2,068 | 814 / 1,119 | 0 + 0 | 145 | `priority` 9 |
| | | 111 / 863 | | all | 651 / 2,167 | 742 / 1,208 | 0 + 0 | 209 | |
| Large site | `4f030bc` | 599 / 837 | 601 / 837 | 369 / 512 | 329 / 3,088 | 177 / 177 | 24 + 0 | 25 | |
| | | 464 / 649 | 465 / 649 | 316 / 434 | 244 / 2,124 | 272 / 272 | 24 + 0 | 9 | |
| | | 749 / 1,192 | 751 / 1,192 | 325 / 462 | 211 / 2,122 | 337 / 337 | 24 + 0 | 25 | |
| | `4cef137` | 572 / 965 | 598 / 965 | 264 / 350 | 126 / 667 | 66 / 66 | 21 + 27 | 137 | |
| | | 634 / 1,012 | 637 / 1,012 | 307 / 387 | 140 / 635 | 396 / 396 | 21 + 27 | 233 | |
| | | 552 / 826 | 554 / 826 | 287 / 364 | 117 / 752 | 35 / 35 | 21 + 27 | 159 | |

## The broken promises

No history was kept, and the script that printed the first series cut off the checker's text. That was a mistake: keep `--out` next time. The others began:

- `down-and-restart.yaml`, before any fault: "priority at 0.722 s, site 29, viewer 29000000002: at priority 4 it was lowered from 800 to #207, channel 1 at 400
  (CONSOLIDATION), though it could have had 1500, with 833100 kbit/s in use of 7264000". It had been raised to 800 for its own link half a second before.
- `mass-tune.yaml`: "priority at 39.437 s, site 29, viewer 29000000193: at priority 2 it was left at #440, channel 18 at 800 (REQUESTED), though it could have had
  1500 for 8204 ms, with 247000 kbit/s in use of 7264000".
- Agent gone, third series: "priority at 17.738 s, site 56, viewer 56000000423: at priority 2 it was left at #198, channel 15 at 1500 (BUDGET), though in record 288
  the room for 2500 went to lower priorities: [viewer 56000000768 got #288, channel 4 at 1500 (REQUESTED)], with 371200 kbit/s in use of 375000".

`2ca821f` and `bd7cd04` changed the planner's handling of priorities afterwards. Whether they mend any of these was not measured.

## What is left to explain

- In many cuts a few viewers fit some 800 ms after the rest. The storm in `mass-tune.yaml` has a maximum of 860 to 904 where 0.1.0 has 148 to 216, which is a step back.
- The large site has exactly 27 unprovoked site failovers in every run, and 0.1.0 none. They may be moves by load that the summary does not know as such.
- In the two large scenarios the lab runs 137 to 233 ms late, against 9 to 34 for 0.1.0.
- A paused agent and `slow-sync-failover.yaml` were not run.
