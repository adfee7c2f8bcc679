# Runs of 0.3.0 on one machine

Each series had one quiet 32-core machine (a virtual AMD EPYC), whose host had other tenants. An older commit and `2000236a` took turns three times, each measured
by its own lab and checker, with `tiercast run SCENARIO --seed N --json`. No run is left out. Figures are p99 in ms, in the order of the runs.
Sites have 667 viewers and a 10 ms round trip, and a cut is by the link monitor to 30% of need, unless the text says otherwise. *Lag* is the lab's own.

**No run met the goal of 15 ms for a link cut, or of 9 ms for the uplink.** No run of `2000236a` broke a promise. No profile was taken.

## One scenario at a time, against `d211962`

The seed was 9174403. The CPUs waited for their host for 2 to 28 s in each round.

- **First storm:** 120 sites for 12 s. At 10 s, 60 are cut, and 5 ms later the leader of site 0 is killed.
- **A lane each:** 12 sites for 16 s, with `--agents 4 --lanes 3`, so three sites share a forwarder. Sites 0-3, 4-7 and 8-11 are cut at 6, 10 and 14 s,
  the last with the leader of site 8 killed. `taskset` held it to 24 cores.
- **One site:** `agents_per_site: 1` and `--agents 1` for 16 s, on the other 8 cores. Memory is the last PSS in `usage.csv`.
- **Large sites:** `large-sites.yaml` for 20 s, with only two cuts: site 1 to 500 Mbit/s at 15 s, and site 0 to 300 at 18 s. The last run was skipped for lack of time.

| Scenario | Figure | `d211962` | `2000236a` |
|---|---|---|---|
| First storm | Time-to-fit | 161, 117, 127 | 122, 127, 125 |
| | `over_budget_ms` | 153, 102, 114 | 68, 57, 60 |
| | Joins | 92, 68, 83 | 148, 139, 143 |
| | Lag | 26, 4, 11 | 4, 7, 5 |
| A lane each | Time-to-fit | 78, 71, 55 | 59, 43, 37 |
| | Its first storm | 78, 51, 46 | 59, 43, 37 |
| | Its second | 62, 46, 39 | 25, 29, 21 |
| | Its third, with the kill | 57, 71, 55 | 24, 22, 22 |
| | `over_budget_ms` | 60, 54, 49 | 31, 22, 27 |
| | Lag | 1, 1, 1 | 2, 4, 1 |
| One site | Agent + forwarder, MB | 539 + 230, 552 + 180, 544 + 192 | 417 + 199, 418 + 203, 423 + 217 |
| Large sites | Time-to-fit, 5,000 viewers | 64, 61, 78 | 51, 66 |
| | Time-to-fit, 50,000 viewers | 472, 733, 664 | 493, 492 |
| | Joins at all sites | 60, 69, 68 | 66, 2,006 |
| | Unprovoked site failovers | 0, 0, 6 | 0, 9 |
| | Lag | 134, 194, 359 | 25, 12 |

None of these runs broke a promise. In a first storm the uplink fits in half the time, but viewers hear no sooner, and joins are slower. The 2,006 ms is unexplained.

## Against the first working version

`storm.yaml` with `duration_s: 30` and `by: link`, run with `--sites 500 --controller-cores 4 --seed 9174402`. No run broke a promise.
**The host was busy during the first two pairs**, so only the third is a quiet one.

| | `first-working` (`9187fbc`) | `2000236a` |
|---|---|---|
| Time-to-fit | 409, 656, 282 | 239, 260, 132 |
| `over_budget_ms` | 230, 627, 194 | 163, 137, 72 |
| Joins | 247, 481, 67 | 278, 210, 34 |
| Cold start, s | 23, 17, 14 | 28, 23, 12 |
| Unprovoked site failovers | 124, 167, 0 | 124, 209, 0 |
| Needless takeovers by standbys | | 281, 344, 0 |
| Lag | 8, 7, 1 | 16, 7, 1 |
| The CPUs' wait for their host, s | 564, 538, 61 | 1,045, 743, 1 |

## Four scenarios side by side, against `d211962`

The seed was 9174401, and `taskset` held each scenario to its own cores. That was a mistake: the first storm took more than twice as long on 11 cores as it did alone,
so **these figures partly measure a shortage of cores**. The CPUs waited 528 s for their host in the first round of `d211962`, and at most 29 s in the others.
Three of that round's runs were stopped at 110 s, before they gave a summary, and are shown as a dash.

The first storm lasted 15 s here. *Apart* has 72 sites and `controller_round_trip_ms: 20` for 34 s. Half are cut by their links at 13 s, for 5 s, and half by the operator at 30 s,
each time with a leader paused for 2 s.

| Scenario, cores | Figure | `d211962` | `2000236a` |
|---|---|---|---|
| First storm, 11 | Link | 911, 293, 377 | 309, 274, 429 |
| | Joins | 3,115, 234, 340 | 759, 619, 804 |
| | Lag | 1,949, 145, 260 | 95, 157, 110 |
| Apart, 7 | Link | -, 342, 271 | 236, 212, 183 |
| | Operator | -, 170, 203 | 254, 264, 205 |
| | Joins | -, 155, 131 | 316, 343, 311 |
| | Lag | -, 7, 25 | 31, 102, 9 |
| `delay-creep.yaml`, 7 | Link | -, 110, 132 | 90, 75, 91 |
| | Operator | -, 273, 202 | 177, 181, 290 |
| | Joins | -, 93, 81 | 309, 176, 299 |
| | Lag | -, 25, 7 | 26, 8, 31 |
| `slow-syncs-200.yaml`, 7 | Link | -, 468, 435 | 86, 108, 103 |
| | Operator | -, 485, 391 | 248, 244, 260 |
| | Joins | -, 497, 436 | 743, 687, 689 |
| | Unprovoked site failovers | -, 0, 0 | 48, 18, 0 |
| | Lag | -, 25, 9 | 27, 26, 26 |

`d211962` broke `priority` 40 times in its first run of the first storm, and once in its third of the slow syncs. Joins are slower in `2000236a` in all four scenarios, that first round aside.

`mass-tune.yaml` and `down-and-restart.yaml` were not run.
