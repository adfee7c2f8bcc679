# The figures of speed that the manual of 0.7.0 gave

These figures were taken while 0.7.0 was being made, before its last corrections, whose cost is not in them. The repository's `journal/runs-of-0.6.0.md` has the commands, the commits and every run.

## Speed

Times are p99 in ms, as [the summary](../docs/summary.md) defines them, with TLS, fsync, real-time priority and a 10 ms round trip. **Only a link's cut in `restarts` meets its goal, in two runs of three.**

### One machine

400,000 viewers at 600 sites ran on 32 virtual cores of an AMD EPYC, with two for each controller. The releases took turns, and the host held up the first pair.
`restarts` repeatedly cuts 2% of the sites to 30% of their need as a controller fails. `short-evening` halves every link, and then 36% of the viewers change channel within 10 s.

| | Floor | Goal | 0.7.0 | 0.5.0 |
|---|---|---|---|---|
| `restarts`: a link's cut | 2.5 | 15 | 66, 13, 12 | 23, 18, 15 |
| An operator's cut | 8 | 30 | 1,910, 1,067, 1,185 | 380, 87, 72 |
| Joins | 12 | 25 | 2,134, 688, 384 | 1,619, 720, 398 |
| `short-evening`: cuts | 85 | 150 | 1,656, 1,184, 1,240 | 1,431, 1,544, 1,418 |
| Joins | 12 | 50 | 707, 626, 146 | 1,231, 842, 678 |
| Controllers' cores | | | 5.3, 4.9, 4.7 | 5.0, 4.3, 4.3 |
| Sites' cores | | | 8.7, 7.9, 7.5 | 6.2, 5.8, 5.6 |
| Broken promises in both | | 0 | 0, 0, 0 | 0, 2, 2 |
| A link's cut as its agent fails, 12 sites | | | 58, 58, 48 | 71, 62, 61 |

An operator's cut is much slower than in 0.5.0, because it now waits to be stored. In every evening the lab ran late and dropped datagrams, which inflates those times.

With no fault (`peak`), a cut of 60 links takes 32-53, against 157-265 in the first working version (`9187fbc`). An operator's takes 346-732 against 310-401, and joins take 212-530 against 70-122.

| | Goal | 0.7.0 |
|---|---|---|
| Joins whose agent is killed, 60 sites | 250 | 267-317 |
| A mass wake at 100 sites: cuts; joins | 50; 250 | 110-150; 1,208-1,615 |
| CPU for a change among 667; 50,000 viewers, µs (`SiteSizeBenchmark`) | 25; 50 | 28-42; 77-98 |
| A controller is ready again in `restarts`, s | 3 | 11-21 |

### Full size

Two million viewers ran on 61 to 79 noisy virtual machines, with three controllers of eight cores. These are single runs of builds shortly before the release (`journal/the-chain-at-full-size.md`). **Five million viewers have no checked run.**

| | A link's cut | An operator's | Joins | Refused for overload | Broken promises |
|---|---|---|---|---|---|
| `restarts` | 67 | 2,552 | 5,952 | 0 | 0 |
| `short-evening` | 212 | | 1,497 | 0 | 4 |
| The same, on a later build | 215 | | 13,058 | 1,800 | 241 |
