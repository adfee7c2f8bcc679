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

## Where the reports were dropped

Seeds 9301 to 9306 ran again with one lane and with two, side by side on 12 cores each, after [the mends of the start](serving-first.md#a-second-look). A script read each socket's drops every 0.4 s.

| Seeds 9301 to 9306 | One lane | Two |
|---|---|---|
| Joins' p99, ms | 905, 667, 228, 664, 230, 192 | 267, 141, 103, 278, 95, 59 |
| Datagrams dropped in the seconds after the cut | 29,665, 2,737, 3,724, 11,575, 17,749, 0 | None |
| The same from the killed agent's return on | 44,444, 8,373, 1,323, 0, 0, 7,970 | None |

**Nothing was dropped at the start, and what followed a cut was all dropped by the socket for requests, and not the one for reports.** We told them apart by their age. After a cut, a lane of 25,000 to 38,000 viewers is behind for one to two seconds, which we suppose the viewers' retries then fill.
So [the reader beside the lane](beside-the-lane.md), which empties only the reports' socket, would not have mended those, and stays out. A second lane does, and [the manual now advises it](serving-first.md#one-lane-or-two). The sockets had 4 MiB, a quarter of what the manual asks for.

## Ten more, with two lanes

**Eight of ten met the goal.** One was too slow, on a host that withheld 180 core-seconds, and one broke `priority`. Each ran once on `d65f6e0a6`, as above but with `--lanes 2`. Nobody was refused for overload, and no site changed its agent unprovoked.

| Seed | Viewers | Joins: p50, p99, ms | p99 without the fault; at the lost agent's sites | Datagrams dropped | Verdict |
|---|---|---|---|---|---|
| 9401 | 68,574 | 24, 339 | 274; 1,777 | 2,040 | passed, too slow |
| 9402 | 48,117 | 25, 249 | 184; 1,562 | 0 | **passed** |
| 9403 | 73,399 | 28, 190 | 165; 728 | 0 | **passed** |
| 9404 | 51,860 | 23, 155 | 108; 1,210 | 0 | **passed** |
| 9405 | 72,931 | 17, 112 | 61; 1,255 | 1,133 | **passed** |
| 9406 | 49,027 | 16, 48 | 39; 1,158 | 1,851 | `priority`, once |
| 9407 | 70,430 | 18, 85 | 52; 1,064 | 0 | **passed** |
| 9408 | 43,001 | 17, 79 | 54; 1,089 | 0 | **passed** |
| 9409 | 71,413 | 19, 135 | 92; 1,663 | 2,297 | **passed** |
| 9410 | 48,865 | 18, 117 | 61; 1,460 | 878 | **passed** |

Four of the five runs with drops had them in their last seconds, and 9409 after its cut. The worst second of each evening is the takeover's.
The finding of 9406 is at site 25, at 39.281 s, about 2 s after the kill. A screen of the lowest priority went from 4500 to 2500 (`SHARED_PORT`), though it could have kept its tier. Its history was not kept, and it is not traced. That build lacked the later mends of shared lines.

`compare` with seed 101 and three sites gave the same figures as 0.7.0 for `dip`, `evening`, `flapping` and `three-screens`. In `half-need` both took 382 Mbit/s, with 63.2% at goal against 0.7.0's 63.4, and 4.26 reversals an hour against 4.89.

## What stands in the way of a lane's goals

| Goal | Last measured | What stands in the way |
|---|---|---|
| Homes' joins in 30 ms at p99 | 40 to 120 | [A site with lines is surveyed in one go](dividing-lines-less.md). |
| 50,000 with a killed owner: 0.2 s to the first answer, 0.5 at p99 | 0.7; 0.8 to 1.0 | [Three processes handle an opening of 2 MB in turn](a-large-sites-takeover.md#what-stands-in-the-way). |
| 50,000 wake in 2 s | 1.9 to 4.7 | Datagrams are over half of the lane. [Other threads](beside-the-lane.md) halve it, but could delay a cut. |
| 50,000 hold a cut in 50 ms, and 50 sites fit in 12 | 47 to 73; 37 to 99 | [The kernel's sends, and rules that are applied four times](less-work-in-a-storm.md#what-stands-in-the-way) |
| 75 sites at 2% loss in 100 ms | 90 to 175 | The same, and a spare copy for each viewer |
| 5 µs for a viewer's second, and 100 for a request | 17; 340 | [Each request is a record, and wakes the lane three times](riders-without-a-survey.md#what-stands-in-the-way). |
| A lone site's cores, and the memory at 50,000 | Not measured again | |

A cut's record cannot go in a datagram as it is stored. At 667 viewers cut to half, it has 3.2 kB on average and about 1.7 to 4, against a datagram's room of 1,050 bytes. It already has a rule for each cohort and not for each viewer, so less would need a new stored format.
