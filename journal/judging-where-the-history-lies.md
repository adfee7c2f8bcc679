# Judging a run where its history lies

## The problem

A run of two million viewers took six to eight minutes, and half of that was the checker, on the runner's eight cores, while 60 site machines stood idle.
One site of 50,000 took as long on one core, since a site cannot be split. The goal for both was 30 s.

## Where the time went

The histories were simulated with 0.7.0 and profiled with the flight recorder. At one site of 50,000, 96% of the time was in the rule of priority.

| Share | What | Why |
|---|---|---|
| 86% | The order of a record's requests | For every record, it worked out the ceiling of every short viewer, and tried each set of the requests for each of them. |
| 10 to 16%, within that | Finding the site's faults | A map's default value, with two lists and two trees, was built at every look-up. |
| 18 to 26%, in homes | Listing the catalogs | A stream was built for each mate of each screen. |
| 61% of what then remained | Whether those who wait still have room | Every record asked it of every waiter. |

I expected parsing and the replay to matter, and had planned to split a part by site over threads. Parsing was about a tenth of what remained, and the split was not needed.

## What changed

1. **A record is first judged without its viewers.** If its requests have an order in which none of a lower priority raises the least that the site can cost, no waiting viewer can have lost room. That was already one arm of the test for each viewer, so it changes no answer. Costs are kept for each set of requests. The two look-ups became fields.
2. **Waiters with the same need are asked once.** A record that leaves room for one of each kind changes nobody's wait.
3. **Each site host judges its own parts.** The runner sends it the run's events without other sites' ledgers, which are nearly all of the bytes. A part's verdict and figures are messages that add up, and one machine's run uses the same ones.

Seconds for `tiercast check` on about one core of a noisy host, with the JVM's start, its compilers and the profiler. The old checker ran twice.

| History | 0.7.0 | With 1 | With 1 and 2 |
|---|---|---|---|
| A site machine's share of `short-evening`: 50 sites, 33,000 viewers | 34, 31 | 16 | |
| The same of `evening-at-home` | 68, 50 | 18 | |
| One site of 50,000, held short | 143, 91 | 22 | 18, sharing its core |
| The same, with 36% changing channel | Stopped after 5 minutes | | 21 |
| One site of 24,000 in homes, with that burst | Stopped after 5 minutes | | 20 |

## Showing that nothing was lost

The two checkers' whole output was compared, with the count of cases of every check.

- 62 simulated seeds of eight mixes were each judged as they were and in five spoiled forms: faults hidden, priorities turned round, priorities drawn anew, every link reported as perfect, and the last two together. All 372 agreed, with 6,810 findings against priority.
- The first three histories above agreed, and so did three spoiled copies of the first two, with 29,568 findings.

The share of `evening-at-home` broke the promise of priority twice by itself, in both checkers: a basic viewer's join took a premium one's room.

## Options that lost

| Option | Why |
|---|---|
| Still stream the parts to the runner, for `check` | About 1.5 GB would cross the runner's network while it plays the operator. The runner keeps the hosts' verdicts instead, and judges any part that is copied to it. |
| Judge in the viewers' process | Its heap is capped to fit the viewers. The host's `run` process has the machine to itself once it has stopped the nodes. |
| Send every host the whole of `run.history` | About 95 MB to each of 60. |

A site machine now writes its history, about half a megabyte a second, to the disk that its forwarder syncs.
