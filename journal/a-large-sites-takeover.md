# A large site's takeover, and a lane's time

**The problem.** When the owner of 50,000 viewers was killed in a shortage's burst, requests took 6 to 30 s at p99, against a goal of 0.5. A model's review had found that, and blamed the offers to [returning claimants](riders-share-a-record.md#returning-claimants). Resting between those did not cure it.

## What a trace showed

We printed the successor's steps, and how far it had planned, four times a second. These are single runs, each with the rows above it. All processes shared three cores, with the quick compiler alone, no rehearsals, a profiler and data in memory. Nothing was stolen.

| With | Opened, ms | First answer | Requests of the next 2 s: p50 / p99 | Of the 3 s after: p99 |
|---|---|---|---|---|
| The rest between offers | 1,165 | 2,220 | 4,857 / 7,384 | 6,190 |
| Riders that share records | 972 | 1,934 | 2,632 / 5,972 | 4,018 |
| The first four changes below | 1,296 | 2,805 | 2,125 / 2,905 | 1,766 |
| The last two, but slices of 10 ms again | 1,092 | 2,091 | 2,407 / 3,932 | 2,470 |

With riders the successor still settled only 600 requests a second for 2.5 s. The changes were not timed one by one.

1. **Every part of a survey brought a review of the whole site.** The planner takes "too many changes to list" as a cause for one. It compared them with the viewers that it had measured, which for a successor is nearly none. It now compares them with the site.
2. **A round of the lane planned 128 requests,** however long the round was. A site now has one more for every 64 viewers, and a record still takes at most 128. A slice may last 30 ms in place of 10, since the datagrams' turns last up to 50.
3. **Each viewer was told its new number twice.** A reminder went to all 50,000 after 1.5 s, though most still confirmed to the dead agent. The call that brings a viewer over now carries the number, alone.
4. **Calls began before the opening,** took its time, and lacked the number. They now wait for it, for a second at most.
5. **The opening planned a table that needed no plan.** It no longer does, which took that step from 211 and 330 ms to 170.
6. **The first review came before the first answer,** with nobody measured. It now waits 1 ms for each 100 viewers.

## What all of it gained

This includes riders, [the lines](dividing-lines-less.md) and [the overloaded lane](past-a-lanes-limit.md). `a7a116f8` and `54e8ca98` ran in turn on a machine of 32 cores, with seed 7731, one lane and data in memory. Four scenarios ran at once, each with eight cores for all of its processes.
In the third pair the cores waited 478 and 236 s for their host, against 1 to 9 s in the others. The nodes were under a minute old, so their compilers and rehearsals were still at work.

| ms, in each run | Before | After | Goal |
|---|---|---|---|
| 50,000, the owner killed in a burst: opened | 757, 756, 1,291 | 775, 853, 869 | |
| The first answer | 1,015, 1,091, 2,752 | 962, 1,142, 1,016 | 200 |
| p99 of the next 2 s | 8,949, 6,342, 30,354 | **1,319, 1,601, 1,348** | 500 |
| p99 of the 3 s after | 7,155, 4,457, 28,264 | 281, 435, 750 | |
| 50,000 wake: p99 | 10,540, 9,796, 13,009 | **3,032, 2,298, 3,429** | 2,000 |
| Refused, of about 24,700 | 2,050, 1,270, 12,247 | 11, 1, 8 | 0 |
| Datagrams that the agents dropped in that run | 29,853, 13,203, 247,434 | 67,846, 73,469, 80,649 | 0 |
| 50,000, a shortage's burst: p99 | 116, 101, 21,820 | 63, 82, 118 | |
| 50 sites of 667, the same | 48, 31, 655 | 37, 26, 46 | |
| Homes with three screens: p99 | 166, 153, not finished | **64, 49, 112** | 30 |

The lab ran up to 0.3 s late in the takeovers and 0.7 s in the wakes, and more in the starved run. Only the last two scenarios were checked, and they kept every promise.
**A wake now drops more reports,** since requests come first while the lane is behind.

A second benchmark compared the merge that landed (`4e2132df`) with its parent, which already had the lines and the rest between offers, and also sealed datagrams and blind storage. The nodes ran 10 to 16 s longer before the events. The seed was 9912, and the cores waited under 9 s for their host.

| ms, in each run | Before | After | Goal |
|---|---|---|---|
| 50,000, the owner killed in a burst: the first answer | 938, 829, 659 | 765, 768, 677 | 200 |
| p99 of the next 2 s | 6,265, 1,611, 1,201 | 976, 1,048, 886 | 500 |
| 50,000 wake: p99 | 10,995, 10,688, 10,272 | 3,289, 3,878, 3,879 | 2,000 |
| Refused, of about 24,700 | 5,651, 4,536, 4,567 | 10, 9, 11 | 0 |
| Datagrams that the agents dropped in that run | 41,769, 60,756, 72,616 | 97,638, 122,873, 103,701 | 0 |
| 50 sites of 667, their owner killed in calm: the first is opened; the last | 377, 303, 302; 644, 498, 517 | 269, 346, 291; 420, 495, 461 | |
| p99 of the next 2 s | 717, 655, 554 | 606, 642, 416 | 200 |

So on warm nodes with cores to spare, the rest between offers had done more than the first traces showed. At small sites the gain is within the spread.

## Where a lane's time goes

These are shares of the owner's lane at 50 sites of 667, on the three cores above, before riders.

| | Calm | A shortage's burst |
|---|---|---|
| ms a second: the owner; the standby; the forwarder | 365; 89; 125 | 698; 144; 183 |
| Reading reports, half of it in the kernel | 16% | 10% |
| Sending Ticks | 13% | 5% |
| Surveys | 6% | 5% |
| The planner | 9% | 27% |
| Reading and writing TLS, with what each frame brings | 24% | 20% |

So a viewer's second costs 17 µs with its share of calm's requests, and each further request 380 µs, against goals of 5 and 100. **Neither has changed much.** In the benchmark the agents took 0.87 to 0.97 cores in that burst, against 0.89 to 1.03.
The profile is flat. Surveys that visited only changed viewers could save 5% at most, and nearly every viewer has a new report between two of three surveys. Threads beside the planner would add wake-ups to a lane that is 30% idle, so we built neither.

## What stands in the way

- **The opening is 2 MB, and three processes read and write it in turn.** In the last traced run the grant came at 121 ms. The opening was sent at 409, stored at 718, and installed at 1,085. Following it into the sessions and the first plan over all viewers took 480 more.
  An opening that names the table would spare the 960 ms in the middle, and the renumbering. But controllers, the history, the forwarder's log and the checker all rely on an opening that is whole, and the controllers' storage was being rewritten, so it was not built.
  The simplest form seems a record with a new owner on the table's version, where the forwarder has run all along and no fallback stands. A replica that lacks that parent would refuse it, and get the whole.
- **A wake is bound by its datagrams.** In a profile on the three cores, reading and answering them took over half of the lane, and the planner under a quarter. No method stood out. Each sleeper sends a report, a Hello and a Confirm, and gets two datagrams, before any request.
  That is the case for threads that read, verify and send beside the planner, and it was not built.
- **A request that is open at the kill is made twice,** with a check-in and a call between.
- **At a small site each request is a record,** and wakes the lane three times.
