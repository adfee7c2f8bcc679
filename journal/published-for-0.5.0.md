# The figures that were published with 0.5.0

These tables stood in the manual until 0.6.0. They are of 0.4.0 unless they say otherwise.

## Speed

Times are p99 in ms, as [the summary](../docs/summary.md) defines them, with TLS, fsync, a 10 ms round trip and the promise check on. The releases ran in turn under the same lab, and every run is shown.
The nodes had real-time priority, on which most of the gain under load depends. *Lag* is the lab's own lateness at p99. [The journal](runs-of-0.4.0.md) has the scenarios, and two later fixes that were not timed.

### What the fixes of 0.5.0 cost

The two releases ran in turn, three times each, on an otherwise idle virtual machine of 32 cores. Each had its own lab, and no run broke a promise.
The host held up the first run of 0.4.0, and the first and third of 0.5.0.

```sh
tools/failover_sweep.py mixed --sites 600 --cut 12 --storms 6 --every 6 --seed 7331 > sweep.yaml
tiercast run sweep.yaml --agents 4 --lanes 2 --json
```

| | 0.5.0 | 0.4.0 |
|---|---|---|
| A link's cut | 23.8, 9.1, 16.8 | 10.4, 8.6, 8.7 |
| The same, median | 6.6, 6.4, 6.4 | 5.6, 5.8, 6.2 |
| An operator's cut | 72, 54, 44 | 47, 49, 68 |
| Joins | 74, 48, 56 | 43, 46, 46 |

A link's cut takes about 0.6 ms longer at the median. At p99, it and a join were slower in every pair of runs: by 0.5 and 1.3 ms in the undisturbed pair, and by up to 13 and 31 ms in the others. The ranges for an operator's cut overlap.
In one run of 0.5.0, 50 sites changed their leader with no fault, and none did in the other five. The fixes were not timed apart.

### The full fleet

Two million viewers at 3,000 sites ran on 24 busy virtual machines of 4 cores, with three controllers of 4 cores. Each of twelve storms cuts 60 sites to 30% of their need, while a controller is killed, paused or isolated.

```sh
tools/failover_sweep.py mixed --storms 12 --every 6 --round-trip-ms 0 --seed 27061 > sweep.yaml
tiercast run sweep.yaml --as HOST --keys keys --out run --lanes 2 --controller-cores 4 \
  --runner r --controller-hosts c0,c1,c2 --site-hosts s0,s1,...
```

| | Floor | Goal | 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| A link's cut | 2.5 | 15 | 41, 92, 91 | 3,000 in each |
| The same, median | | | 9, 9, 10 | 26, 23, 44 |
| Until the uplink fits | 0.5 | 9 | 27, 81, 76 | 3,000 in each |
| An operator's cut | 8 | 50 | 695, 3,000, 3,000 | 2,480, 349, 3,000 |
| Joins, in s | 0.0125 | 0.021 | 10, 18, 42 | 41, 15, 62 |
| Cold start, s | 5-7 | 15 | 50, 48, 123 | 47, 58, 70 |
| Sites' cores | 4.7 | 9 | 22, 22, 23 | 26, 25, 25 |
| Controllers' cores | 0.5 | 2 | 7.0, 6.8, 6.9 | 6.7, 6.5, 6.2 |
| Needless takeovers | | 0 | 92, 262, 930 | 0, 0, 61 |
| Broken promises | | 0 | 13, 1,523, 508 | 420, 8, 82,416 |
| Lag | | | 16, 427, 3,897 | 12, 11, 16 |

No goal is met there. The controllers could not keep up through a restart every 18 s, and 3,000 means that cuts ended unfitted in one or two storms. With pauses alone, one pair gave link cuts of 39 against 135.
In single runs of 0.4.0, cutting all sites to half took 1,217 (floor 85, goal 150; lag 1,478). With an agent failing, a link's cut took 566 and an operator's 3,000 (goals 150 and 250; lag 2,886). Both broke promises.

### One quiet machine of 32 cores

The storms have 600 sites, 12 of them cut, and the same faults. No run broke a promise.

| | Floor | Goal | 0.4.0 | 0.3.0 | Lag of 0.4.0 |
|---|---|---|---|---|---|
| Storms: a link's cut | 2.5 | 15 | 9.7, 9.6, 11.4 | 29, 25, 25 | 1.5 |
| Until the uplink fits | 0.5 | 9 | 6.9, 7.6, 9.1 | 23, 17, 23 | |
| An operator's cut | 8 | 50 | 54, 59, 52 | 82, 63, 54 | |
| Joins | 12.5 | 21 | 43, 39, 43 | 48, 46, 35 | |
| The longest join | | 500 | 167, 180, 190 | 221, 301, 229 | |
| One site's first cut | 1.2 | 5 | 9.6, 9.1, 8.5 | 39, 24, 23 | 2-3 |
| Its agent and forwarder, MB | 160 | 256 | 187, 184, 191 | 586, 564, 548 | |
| A site of 5,000, first cut | 3.8 | 15 | 24, 30, 21 | 109, 95, 88 | 35-99 |
| Three data centres, first link cut | 2.5 | 15 | 43, 36, 31 | 86, 67 | 60-179 |
| A slow leader, first link cut | 2.5 | 15 | 43, 40, 35 | 89, 67 | 92-131 |

A site of 50,000 took 77 against 428 in one run (floor 52, goal 100), and 1,072 against 405 in another, in which the lab's sockets overflowed. Its own requests then wait 10 s or more.

With a link for each of 3,000 synthetic sites and no round trip, joins take 16, and 48 with standbys too. A restarted controller votes after 2.0 to 2.3 s (floor 0.3, goal 1). Both figures are from earlier builds.
Loss to the controllers and a cluster of 12 were not measured. [Real multicast](../docs/multicast.md#what-viewers-see) gives the damage to pictures.

## The promises

These are the campaigns of [the checks](../docs/checking.md) on 0.4.0, with fresh seeds. [The journal](findings-of-0.4.0.md) explains each finding, and [the known issues](../README.md#known-issues) say what is still open.

| Check | Size | Findings |
|---|---|---|
| `tiercast simulate` | 40,500 seeds | 1 |
| Its mix `fallback`; six other mixes | 10,000; 4,000 each | 0; 3 |
| The planner's fuzzer | 10.7 million records | 1 |
| Random faults on real processes, 60 sites | 91 faults; 104 more on starved machines | 0; 6 |
| The independent check | Its four parts, each judged alone | None in the last runs, and a few in earlier or starved ones |
