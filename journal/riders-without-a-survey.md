# Riders without a survey

**The problem.** A lane spent 17 µs a second on a viewer and 380 µs on a request in a shortage, against goals of 5 and 100. At a site of 50,000, [riders shared records](riders-share-a-record.md), and a wake still took over 3 s at p99.

## What the profiles showed

These are shares of the owner's lane under async-profiler, from single runs on three crowded cores.

| | 50 sites of 667, calm | The same in a burst | 50,000 in a burst | Homes of three, calm |
|---|---|---|---|---|
| The kernel: reading reports and sending Ticks | 21% | 11% | 15% | 8% |
| The planner and its records | 25% | 41% | 45% | 25% |
| Surveys of links, with lines | 6% | 5% | 4% | 40% |

- **A record of riders looked at each of its channels three times:** after seating them, again before the next record, and for their claims. In a wake that was 3 ms for a record, though no rider's seat depends on any of it.
- **A rejected draft threw the whole site's survey away.** In a simulated burst that was up to a tenth of the looks at channels, and at a site of 6,000 up to half after it.
- **Link states are real work.** 11% of viewers change their ceiling in each second, and two thirds of those changes move the viewer to another cohort. Following only changed cohorts could save little.

## What was changed

1. `FreeRequests.decideUnsurveyed` settles riders with no survey, unless a link state has changed or an offer is due. It goes by the room of the last survey. The raise timers are the only reader of the state after such a record, so the next survey dates them back to it.
2. A rejected draft outdates only the channels that it touched. A channel whose census is unchanged keeps its menu, which spares a quarter of the searches. `Risers` is skipped when nobody rises.
3. A site with over 128 shared lines divides them on the crew's threads. The result is the same, since homes share no screen.
4. Each record counted the remembered refusals by two streams, and each turn of a standby built a set of agents. Both are now kept.

They were timed together, and not one by one.

## What it gained

`cac6edaf` and `ff056a58` ran in turn on a quiet machine of 32 cores, with seeds 8101 to 8103, one lane, one controller and data in memory. Each scenario had eight cores for all its processes, and the cores waited under 1 s for their host. The promises were not checked in these runs.

| In each run | Before | After | Goal |
|---|---|---|---|
| 50,000 wake: p99, ms | 3,463, 3,265, 2,725 | **1,922, 2,252, 1,916** | 2,000 |
| Datagrams that the agents dropped in that run | 73,218, 80,209, 52,723 | 54,740, 51,276, 30,473 | 0 |
| 50,000 in a burst: p99, ms | 72, 102, 90 | 79, 107, 87 | |
| The owner is killed in it: first answer; p99, ms | 802, 1,109, 714; 1,154, 1,112, 940 | 709, 685, 746; 984, 826, 942 | 200; 500 |
| Homes of three: p99, ms | 44, 148, 55 | 38, 53, 43 | 30 |
| 50 sites of 667: the lane's ms a second in calm | 347, 369, 342 | 343, 338, 361 | |
| The same in a burst | 641, 708, 684 | 579, 570, 667 | |

`compare` gave the same figures before and after, to the last digit, for four of the quality scenarios and for three seeds of rushes at sites of 6,000.

## What stands in the way

**The goals for CPU are missed by far.** At 50 sites the three nodes take 17 µs for a viewer's second, with calm's requests, and about 340 µs for each further request.
There each request is a record, with a datagram to the controllers and three TLS frames, and the planner's share of it is flat: no method has 3%.
**A takeover is as it was.** The opening is delivered after 560 ms, and one that names a table was not built. Nor was a warmer standby.
A site with lines is still surveyed in one turn. Slices would have the planner go by limits and states of different ages, so they were not tried.

**A later build was worse in the tail.** On `863a072a`, with seeds 8201 to 8203, homes took 370, 1,979 and 46 ms at p99, the burst at 50,000 took 272 to 423, and its wake 1,957 to 4,724.
That build also has `OwedRides`, which stops a whole site's planning while one viewer is in doubt. That was [the cause at the homes](ten-evenings.md#the-tail-of-the-homes).

## The start

Until the first audience of 33,000 had joined on four cores, the three nodes took 110 s of CPU in one run. The optimising compilers had 31, the rehearsals 23, the quick compilers 14 and the agents' lanes 23.
The forwarder's compiler spends about a quarter of its time on the planner, which only its rehearsal runs. `MaxNodeLimit=1` for those packages leaves them to the quick compiler. That saved about 1 s, so it was not kept.
