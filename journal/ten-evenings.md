# Ten evenings

**The question.** Do ten new evenings, with uneven sites, homes, rushes and a lost agent, pass with joins under 250 ms at p99? **Four did.** One more passed but was slower, three left too many reports unread, and two broke `priority`.

Each ran once on `2cc90a39`, from a cold start, with `tiercast run --agents 2 --lanes 1` and its checker. All its processes shared 12 cores of a machine of 32, beside another evening and a third load, with data in memory.
The seed draws the sites' sizes, the shortage and the events' times. Even seeds have 70 sites with homes of three screens, and odd ones 100 sites without. The killed agent had half of the sites, so the other's one lane then carried them all.

| Seed | Viewers | Joins: p50, p99, worst, ms | The lab's lag at p99, ms | The 32 cores' wait for their host, s | Verdict |
|---|---|---|---|---|---|
| 9301 | 70,590 | 20, 489, 1,158 | 68 | 122 | 104,202 datagrams unread (3.0%) |
| 9302 | 49,551 | 23, 584, 1,619 | 18 | 122 | passed, too slow |
| 9303 | 76,097 | 18, 300, 1,249 | 26 | 19 | 85,158 unread (2.2%) |
| 9304 | 50,176 | 20, 1,328, 3,138 | 26 | 19 | 69,530 unread (2.8%) |
| 9305 | 77,387 | 18, 210, 923 | 26 | 21 | **passed** |
| 9306 | 49,560 | 23, 560, 1,579 | 25 | 21 | `priority`, once |
| 9307 | 69,381 | 16, 55, 836 | 25 | 2 | **passed** |
| 9308 | 50,670 | 18, 200, 1,252 | 6 | 2 | `priority`, once |
| 9309 | 75,006 | 16, 172, 925 | 25 | 0 | **passed** |
| 9310 | 52,359 | 19, 216, 1,309 | 11 | 0 | **passed** |

No site changed its agent unprovoked. A pass allows up to 2% of reports unread, and we did not keep that count for the runs that passed. These evenings are smaller than the ten of 105,000 to 150,000 viewers that 0.7.0 was given, so the two sets cannot be compared.

**Nothing here is traced,** since the histories were not kept. All four runs on a calm host were quick enough, and one of the six others. The overflowing socket is what [a reader beside the lane](beside-the-lane.md) is for.
Both findings are of a viewer of the lowest priority, in an evening with homes, that was [lowered past a tier that it could have had](bugs/lowered-for-want-of-a-survey.md). Screens on shared lines get no second look, which was our guess at the cause. [Later runs](bugs/screens-lowered-on-too-few-reports.md) found it, and others.

- 9306, at -0.134 s, site 6: from 2500 to 1500 (`CONSOLIDATION`), though it could have had 4500.
- 9308, at 40.391 s, site 61: from 2500 to 400 (`SHARED_PORT`), though it could have had 800.

```yaml
name: evening-9306
seed: 9306
duration_s: 50
round_trip_ms: 10
sites: {count: 70, viewers: 700, spread: 0.8, screens_per_line: 3}
zaps_per_hour: 30
reports: {paced: 0.25}
events:
  - {at_s: 5, do: budget, sites: 1-69/3, by: link, to_share_of_need: 0.3, for_s: 38}
  - {at_s: 10, do: tune, share: 0.3, channel: 1, over_s: 12}
  - {at_s: 24, do: tune, share: 0.36, channel: any, over_s: 10}
  - {at_s: 36, do: kill, node: agent-of-site-67, for_s: 8}
  - {at_s: 41, do: arrive, share: 0.05, over_s: 5}
```

```yaml
name: evening-9308
seed: 9308
duration_s: 50
round_trip_ms: 10
sites: {count: 70, viewers: 700, spread: 0.8, screens_per_line: 3}
zaps_per_hour: 30
reports: {paced: 0.25}
events:
  - {at_s: 6, do: budget, sites: 1-69/2, by: link, to_share_of_need: 0.3, for_s: 38}
  - {at_s: 9, do: tune, share: 0.2, channel: 1, over_s: 12}
  - {at_s: 24, do: tune, share: 0.36, channel: any, over_s: 10}
  - {at_s: 36, do: kill, node: agent-of-site-17, for_s: 8}
  - {at_s: 41, do: arrive, share: 0.05, over_s: 5}
```

## The tail of the homes

`OwedRides` once stopped a whole site's planning while one viewer was in doubt. To see whether that made the tail of `homes.yaml`, one build played it twice at the same time, on eight cores each, with and without that wait. The promises were not checked.

| Joins' p99, ms, with seeds 8101 to 8103 | With the wait | Without |
|---|---|---|
| `71449058` | 640, 2,665, 2,730 | 273, 407, 36 |
| The same with [the patch](beside-the-lane.md) | 2,365, 2,773, 4,418 | 95, 101, 34 |
| `2cc90a39`, in which a healthy site neither waits nor plans again | | 120, 69, 40 |

In each row only the third seed had a calm host. The goal of 30 ms is still missed.
A burst at one site of 50,000 took 335, 954 and 252 ms at p99 with only the wait taken out, and 379, 89 and 90 on `2cc90a39`. Its wake took 4,072, 4,259 and 1,970 ms there, and dropped 106,723, 104,409 and 29,417 datagrams. Only the last of those had the machine to itself.
