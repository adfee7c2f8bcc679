# The runs of 0.1.0 and 0.2.0

These figures were in the manual of 0.2.0. [The manual](../docs/performance.md) has the present ones.

Figures are measured at the simulated viewers and the forwarders, as [the summary](../docs/summary.md) defines them, with TLS, tickets,
fsync and the promise check on. All machines are AMD EPYC virtual machines with JDK 17. Their speeds vary between runs, and by up to a factor of
two between machines. A figure is from one run unless its row says otherwise, and no run broke a promise unless its section says so. Times are in ms.

## The full fleet

2 million viewers at 3,000 sites, 2 million report datagrams and 11,000 channel changes a second, and a 10 ms round trip. Three
controllers are each held to 4 cores of an 8-core machine, and 20 or 40 machines of 4 cores run the sites. The network is virtual, with an MTU of 60,000,
and uses the machines' own CPUs. `net.core.rmem_max` is 4 MiB. Every machine runs [the same command](../docs/lab.md#across-machines):

```sh
tools/failover_sweep.py kill --every 14 --storms 8 --round-trip-ms 0 --seed 313 > sweep.yaml
tiercast run sweep.yaml --as HOST --keys keys --out run --lanes 2 --controller-cores 4 \
  --runner r --controller-hosts c0,c1,c2 --site-hosts s0,s1,...
```

A storm cuts 60 sites to 30% of their need and moves about 26,000 viewers. The operator and the link monitors cut in turn, with the
fault from 10 ms before the cut to 8 ms after. The lab's lag was at most 5.5 ms at p99. [The journal](full-peak.md) lists every run.

### A controller fails

Each figure is the p99 of a series of eight storms. Both versions ran on the same machines within minutes of each other, and about half of those ran at half speed.
Version 0.2.0 has standby agents, and is `877acea`, or `4be1830` in the rows with a fault and 20 site machines.

| Fault | Site machines | Time-to-fit | In 0.1.0 | Join | In 0.1.0 |
|---|---|---|---|---|---|
| `none --every 10` | 20 | 81; 56 without standbys | 54 | 44; 28 without standbys | 26 |
| `pause --every 6` | 20 | 121 | 84 | 55 | 32 |
| `pause --every 6` | 40 | 148 | 113 | 53 | 42 |
| `kill --every 14` | 20 | 1,313, 1,112 | 158, 258, 262 | 620, 315 | 35, 67, 54 |
| `kill --every 14` | 40 | 313 | 268 | 66 | 47 |

With standbys, version 0.2.0 is slower than 0.1.0 here. The storms that take a second are those in which the majority needs a controller that was restarted 10 s
before on a slow machine. Admitting the audience takes 27 to 43 s with standbys, and 19 s without, against a goal of 20.
Most of these runs broke `priority` while the audience was being admitted on saturated site machines, 1 to 55 times. None broke another promise.

### An agent fails

`failover_sweep.py FAULT --node agent --every 7` at `4be1830`, with 20 timings each and 40 site machines, so that an agent has 50,000 viewers. The goals
are a p99 of 250 ms and no request over 1,000 ms, and both are missed.

| Fault | Time-to-fit at its sites: p50 / p99 / max | Storms with a p99 within 250 | Longest request | Sites taken over needlessly | Findings of `priority` |
|---|---|---|---|---|---|
| `kill` | 179 / 402 / 702 | 17 | 1,961 | 74 | 0 |
| `pause` | 167 / 381 / 645 | 16 | 8,073 | 150 | 5, three of them after a needless takeover |
| `lose` | 166 / 251 / 325 | 15 | 1,882 | 0 | 4 |

### Cores

These are means over 50 s of the series without a fault, from each machine's `usage.csv`.

| `agents_per_site` | Controllers | Active agents | Standbys | Forwarders | All |
|---|---|---|---|---|---|
| 1 | 4.5 | 12.7 | | 3.8 | 21.0 |
| 2 | 4.3 | 12.1 | 3.5 | 3.8 | 23.6 |

Standbys add 17% to the cores of agents and forwarders, against a goal of at most 25%.

## One machine's death or slowness, and bursts

`tiercast run SCENARIO --seed 5000001 --json`, with a 10 ms round trip, on one 32-core machine that also plays the sites and viewers. Each row is
three runs that alternated with three of version 0.1.0 (`4f030bc`). Rows with fewer than 32 cores ran beside other scenarios, each held to its own cores by `taskset`.
Times are p99 unless they say otherwise. [The journal](faults-on-a-quiet-machine.md) has every run, and the two scenarios that have no file.

| Case | Cores, commit | Goal | Measured | 0.1.0 |
|---|---|---|---|---|
| An agent is killed as its sites are cut: time-to-fit | 32, `4cef137` | ≤ 250 | 236, 246, **294** | Until it returns |
| The longest request in those runs | | ≤ 1,000 | 386, 508, 952 | Until it returns |
| `delay-creep.yaml`: link cuts | 12, `4fe0033` | ≤ 15 | **132, 93, 107** | 2,058, 800, 791 for both kinds |
| Its operator cuts | | ≤ 50 | **162, 111, 97** | |
| `slow-syncs-200.yaml`: operator cuts | 10, `4fe0033` | ≤ 700 | 442, 421, 422 | 5,595, 6,586, 5,554 for both kinds |
| `down-and-restart.yaml`: the longest request | 16, `4fe0033` | ≤ 5,000 | 3,682, 3,783, 3,908 | Until the first returns |
| `mass-tune.yaml`: channel changes | 32, `4cef137` | ≤ 1,000 | 910, 549, 651 | 2,314, 2,288, 2,132 |
| A site of 50,000 is cut with its 35 neighbours | 32, `4cef137` | ≤ 150 | **264, 307, 287** | 369, 316, 325 |
| Its link is cut again, and its leader paused | | ≤ 150 | **598, 637, 554** | 601, 465, 751 |

Bold figures miss their goal. In the last three rows the lab's lag was 137 to 233 at p99, so they partly measure the lab, and each run with the large site
had 27 site failovers that no fault provoked. The agent's runs stood alone; 0.1.0 played that case on 10 and 16 cores.

**Five of the 24 runs of these two commits broke a promise**: four broke `priority`, with 12 violations in all, and one broke `fresh` once. The planner's
handling of priorities has changed since, and these runs have not been repeated.

## Version 0.1.0 on quicker machines

These runs used the same method with 20 site machines, at commits `70feab2` and `bc723b9`. Most have not been repeated with 0.2.0.

### Time-to-fit

A series has 20 storms. The first four rows are three series each, with different seeds.

| Fault, and the sweep's arguments | Goal | p50 | p99 | Max | Worst storm's p99 | Failed controller's sites: p99 | Their max |
|---|---|---|---|---|---|---|---|
| `none --every 4` | p99 ≤ 60 | 21, 21, 23 | 37, 37, 39 | 186 | 57 | | |
| `pause --every 6` | p99 ≤ 100, max ≤ 1,000 | 25, 24, 25 | 65, 53, 61 | 201 | 80 | 68, 55, 66 | 201 |
| `isolate --every 6` | the same | 27, 27, 28 | 67, 59, 68 | 198 | 90 | 70, 65, 70 | 198 |
| `kill --every 14` | the same | 32, 34, 37 | 89, 85, 73 | 215 | 98 | 93, 87, 74 | 215 |
| All 40,000 move: `pause --every 8 --storms 4 --share 0.03` | | 36 | 85 | 142 | 88 | 88 | 142 |
| Very uneven sites: `pause --every 6 --storms 12 --spread 0.9` | | 29 | 73 | 131 | 85 | 78 | 131 |

Kills are slowest because the controller killed one storm earlier is still [warming up](../docs/internals/replication.md#succession). The victim thus leads half of the
sites, and one survivor takes nearly all of them.

### The other goals

| | Goal | Measured | From, with `round_trip_ms: 0` |
|---|---|---|---|
| Join or channel change, p50 / p99 | p99 ≤ 30 | 15 / 20 | The 30 minutes below |
| Its p99 in the series | | No fault 21 to 22; pauses 22 to 26; isolations 23 to 25; kills 31, 27, 23 | Above |
| The longest wait in any series | an answer in 2 s | 1.2 s | Above |
| At 84,000 changes a second, p50 / p99 | p99 ≤ 50 | 17 / 31 | `peak-burst.yaml` |
| A storm inside that burst, p50 / p99 | | 26 / 60 | The same |
| Controllers' cores, all three together | ≤ 4 | 1.9; 3.5 in a kill series; 4.4 in the burst | [Sizing](#sizing) |
| Two controllers carry the peak | | For some seconds after every kill | Above |
| Agents' cores for 150 sites | ≤ 1 | 0.30 to 0.56 | [Sizing](#sizing) |
| 2 million viewers admitted | ≤ 20 s | 12.0 to 19.3 s | Every run |
| All controllers killed and restarted: the longest request | ≤ 10 s | 6.8 s | `peak-restart.yaml` |

### Failovers that no fault provoked

Thirty minutes at peak (`none --storms 30 --every 60`) had a time-to-fit of 20 / 35 / 195 (p50 / p99 / max) and one such failover. It came while
`tools/network_gaps.py` saw no datagram pass from that controller to a peer for 263 ms. The 2,522 requests that were under way around it and its hand-backs
took 16 / 82 / 175. That misses the aim that none passes 100 ms; it does not tell the network's stall apart from the election. Give
controllers cores that nothing else uses, and a network that does not stall.

## On one machine

The same series with `--controller-cores 4` and the lab's own 10 ms round trip, on one 32-core machine that also plays all sites and viewers. The lab's lag was 2.2 ms at p99.

| Fault | Time-to-fit p50 / p99 / max | Failed controller's sites: p99 | Join p50 / p99 |
|---|---|---|---|
| Pause | 40 / 98 / 185 | 105 | 17 / 38 |
| Isolation | 41 / 92 / 229 | 101 | 17 / 39 |
| Kill | 49 / 97 / 232 | 104 | 17 / 38 |

A slower 32-core machine could not carry this size, with a lag of 33 to 60 ms. Held to 2 cores, two runs of `tiercast demo` had a p99 of 107 and 121 ms for the cut, and 16 and 27 for joins.
At an MTU of 1,500, in a network namespace, a 4,000-viewer storm made no IP fragment.

## Against the first working version

`tiercast run scenarios/storm.yaml --sites 500 --controller-cores 4`, with `duration_s: 30`: 332,000 viewers and one storm with the deciding controller killed.
These are alternating runs of `first-working` (`9187fbc`) and `70feab2` on a slower 32-core machine, whose CPUs waited heavily for their host in the last pair. The storm comes 10 s after
the cold start. Each commit is measured by its own lab, whose lag at p99 was 2 to 7 ms in the older and 1 to 2 in the newer.

| | `first-working` | `70feab2` | Gain, by medians |
|---|---|---|---|
| Time-to-fit p99 | 344, 407, 364, 375, 439 | 106, 128, 99, 111, 163 | 3.4 times |
| Join p99 | 206, 166, 150, 186, 386 | 29, 29, 25, 25, 43 | 6.5 times |
| Controllers' cores | 3.1, 3.3, 3.2, 3.4, 3.7 | 2.7, 2.7, 2.7, 2.6, 3.1 | 1.2 times |
| Agents' cores | 3.5, 3.6, 3.2, 3.6, 4.0 | 2.5, 2.5, 2.5, 2.5, 2.8 | 1.4 times |

The older one's fourth run broke `never_dropped` 15 times by its own checker. On this machine the newer one misses 100 ms in four runs of five.

## Sizing

From each machine's `usage.csv` in the 30-minute run of 0.1.0, which was flat in memory. Memory is PSS.

| Process | Serves | Cores | Memory | Disk | Heap to give it |
|---|---|---|---|---|---|
| Controller, each of 3 | 2 million viewers | 0.57 to 0.73; up to 2.0 in the burst; 0.08 with no site | 2.4 GB; 2.8 after a restart | 270 MB | The default, 4 GB |
| Agent | 150 sites, 100,000 viewers | 0.30 to 0.56 | 0.8 GB | none | 256 MB, and 1 MB for each 300 viewers |
| Forwarder | the same | 0.08 to 0.17 | 0.45 GB | 40 MB | 192 MB, and 1 MB for each 1,000 viewers |

Give an agent a lane for each 125,000 viewers, and deal neighbouring sites to different lanes. Links ask for a receive buffer of 1 MiB, so that
a storm's records cross in one round trip; on Linux, let `net.core.rmem_max` be at least that on every node.

## Scale-out

This section and the next two were measured at or before commit `7d3c04c`.

`tiercast synthetic` sends the digests and requests of sites, **with no viewers, agents or forwarders**, and checks no promise. Controllers
are on 4-core machines with 10 GB of heap and four shards each, 10 ms from the load. Each cell is the join p99 of the worst load
machine, in a 24 s run with three storms.

| Sites for each controller | 3 controllers | 6 | 12 |
|---|---|---|---|
| 1,000 | 25 (2.0 million viewers) | 24 (4.0) | 30 (8.0) |
| 1,400 | 29 (2.8) | 26 (5.6) | 36 (11.2) |
| 1,750 | 28 (3.5) | 27 (7.0) | 130; 41 with one slow machine replaced (14.0) |
| 2,500 | 39 (5.0) | 37 (10.0) | 139 (20.0) |

Within 30 ms, six controllers hold twice what three do, and twelve only 2.3 times: 57% of linear, against a goal of 80%. At 20 million
viewers every request is still answered. What stops it is the slowest machine, since shards are placed by count and not by speed.

## Against the first working version

The storm with the deciding controller killed, on one 32-core machine with `--controller-cores 4`, in alternating runs of `first-working`
and `c729e8b`. The first pair waited heavily for the host's CPUs. Each commit is measured by its own lab, and the older lab
adds some delay of its own. At 1,500 sites that lab barely keeps up (lag p99 16 to 418 ms), so the 500-site rows are the fair ones.

| p99 | `first-working` | `c729e8b` | Gain, by medians |
|---|---|---|---|
| Time-to-fit, 500 sites | 506, 302, 275 | 130, 111, 106 | 2.7 times |
| Join, 500 sites | 451, 89, 171 | 29, 31, 28 | 5.8 times |
| Time-to-fit, 1,500 sites | 2,660, 315, 660 | 119, 114, 119 | 5.6 times |

## Operating

`tools/cluster-changes.sh` adds, removes, replaces and restarts controllers and moves sites to another agent, under 107,000 viewers
on one 32-core machine. The longest request waited 312 ms. On the same machine, overloaded by other work, it waited 1,122 ms.

With two consoles open and metrics scraped (`tools/onlookers.sh` beside `peak.yaml`), two storms' p99 were 86 and 58, against 58 and 56 without.

`tools/time-commands.sh` times commands at 3,000 sites, JVM start included. With everything on one 8-core machine, the median of seven is
0.6 to 0.95 s for `status`, `sites`, `site`, `why`, `ticket`, `budget`, `audit`, `backup`, `config export`, `config validate` and one site's `whatif`;
it is 1.0 s for `whatif all`, 1.2 s for `config apply` and 1.4 s for `config diff`.

## An hour of random faults

`tools/random_faults.py --seed 2 --seconds 3600 --gap 8`: 107,000 viewers and 573 faults on one 8-core machine.
[Promises](#on-real-processes) has its verdict.

| Ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Largest controller, MB of memory | 1,050 | 1,056 | 1,102 | 1,191 | 1,090 | 1,104 |
| Its disk, MB | 38 | 34 | 38 | 38 | 37 | 39 |
| Largest agent, MB | 925 | 587 | 577 | 569 | 583 | 571 |
| Median cut's time-to-fit p50 | 62 | 46 | 48 | 54 | 54 | 50 |

## The simulation's results

`tiercast simulate --seeds 40000` plays 230,000 faults in 327 simulated hours. **32 seeds fail**, and two more checks have findings too.
[The journal](findings-of-0.4.0.md) lists each, with what is known of its cause.

| Promise | `durable` | `budget` | `handoff` | `never_dropped` | `priority` | `fresh` | `cut_off` |
|---|---|---|---|---|---|---|---|
| Cases judged, millions | 36.6 | 21.6 | 1.4 | 19.3 | 17.4 | 4.3 | 1.1 |
| Seeds that fail | 1 | 0 | 0 | 0 | 27 | 2 | 0 |

In the other two seeds one request is never settled. The [planner's fuzzer](../docs/internals/planner.md#checks) had 28 findings in 103 million records
(`-Dseed=1000000 -Dseeds=430000`), none of them a lowered viewer that is passed over; four have been fixed since.

The tests run the first 40 seeds. `PlantedBugTest` gives a running node a bug for each promise, by rewriting what it sends, and requires
the checker to catch it; the product has no switch for that.

## On real processes

| Run | Faults | Violations |
|---|---|---|
| `tools/random_faults.py --seconds 1400 --seed 2027`, played by `tiercast run` on a busy machine; 105,000 viewers | 284 of every kind | 14 of `priority`, in 16 million cases |
| [Storms at full peak, and faults on one machine](../docs/performance.md) | | Some of `priority` in many runs, mostly while agents are short of CPU |

Real power loss, a frozen machine and a real partition were last played with version 0.1.0, on 24 machines, and broke no promise under its laxer checker.
