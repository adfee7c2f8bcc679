# Storing while starved

**Problem.** `tools/known-bugs/load/starved-controllers-break-priority.py` lets three controllers share one core for 40 ms in every 440. They then stored next to nothing for 37 s.
The findings that I read were all waits: a raise that did not come, or an ended cut that stood. No rule can remove those, since a raise must be stored first. So the controllers had to keep storing.

## The causes

Each controller gets about 290 ms of CPU in 9 s. The kernel's counts for each thread showed where it went.

| Cause | Change |
|---|---|
| The API took 60 to 120 ms, the compiler 30 and the collector up to 70. The shards got 60, which their ticks and summaries used up. | The shards, the log and the links to agents run in real time, under [the governor](waiting-for-a-core.md). |
| Pulses, which had real time already, took 60 to 75 ms. | A controller that runs only in short spells sends one pulse in each (`PulsePace`). They now take 35 ms. |
| A probe of the client library that timed out opened a new connection, and the handshakes made the API slower still. Its warm-up calls did not slow down either. The lab uses both. | The next probe waits for the same answer, and warm-ups stay ten round trips apart. |
| In a saturated spell the scheduler gives one controller's ordinary threads nothing at all, and its shards stop, while its pulse goes on. Followers counted its 1.5 s of silence in ticks, of which they had two a spell. | They count by the clock, and one stall of their own adds at most 250 ms. |
| That controller's links went on announcing its shards as served. | A shard that has not ticked for 1.5 s is announced as unserved. |
| After each common silence, an agent took all but the first controller to speak for silent. Every site changed its route twice a spell, and sent new records through the stuck one. An agent's own stall does the same. | A silence of all replicas counts against none of them. |

## Measured

A copy of the script kept the logs. Two ran side by side on a virtual machine, each with a core of its own for the controllers. Runs of one build differ widely, so all are given.

| Each row adds to the one above | `priority` findings | `budget` findings | Joins' p50, s |
|---|---|---|---|
| Before (`d3af5307`) | 139; 247; 20 | 12; 12; 12 | 17.1; 14.8; 14.3 |
| Real time | 2; 3; 910 | 0; 12; 9 | 0.3; 1.9; 5.7 |
| A leader's silence by the clock | 2,505; 3 | 4; 4 | 1.2; not kept |
| Fewer pulses, the client's restraint, and no entry for a mere repeat | 0; 3 | 0; 7 | 0.2; 1.4 |
| The two changes to routes | 0; 0 | 0; 0 | 0.2; 0.2 |
| With entries for repeats again, as it landed (`64922432`) | 0; 0; 0; 0 | 0; 0; 0; 2 | 0.2; 0.2; 0.3; 0.3 |

## What lost

- **I took it for a matter of CPU alone.** Without real time, a fifth of the pulses gave 1,286 findings, and all the savings together 233. Routes were the last cause, and I found them only because the sites that stood still were not those of the stuck controller.
- **One thread for all shards** saved up to a quarter of their CPU, and still broke a promise in both runs.
- **Logging no append that only repeats** (`07160a69`) made an operator's cut behind a hung leader take 106 ms in place of 16, at one of ten phases of a simulated test. I did not trace why, and the script passes without it.
- **Calling a shard that has not ticked unserved in queries too** (`07160a69`) made previews and `/readyz` take a stall for a lost quorum. Only agents hear it now.
- **A slower pulse at all times** was not built. On a busy controller at full size, pulses are under 2% of the CPU, and they are what lets a cut replace a hung leader in 15 ms.

## Storing that outlasts every report

This was the one wrong answer, as against a wait, and [two attempts had lost](backlog-at-the-sites.md#what-lost). Both tried to keep the move up into an open group, which needs a fresh report. The third avoids needing it.
While storing takes over 1.85 s, `MissedRides` looks at each record for a viewer that is lowered though its channel has a higher group. It then plans again with no raise, and then with the request on its cheapest seat. Only if that still lowers such a viewer is the request refused, as `OVERLOAD`.

| Simulated, with syncs of 1.8 s and some 1,850 requests | Seeds with findings | Refused | Of those, critical or premium |
|---|---|---|---|
| Refusing at once | 2 of 4 | 47; 67 | 43; 57 |
| The cheapest seat first, and the guard kept for a second longer | 0 of 6 | 1 to 12 | 0 to 4 |

The first row refused the very priorities that may displace others. Its findings came just after the fault, when the last survey still lacked its reports.
With syncs of 1, 1.5 and 2.5 s, 18 more runs had no finding, and refused at most 0.9%. Two of those refusals were of critical requests. That is the price.

## What is left

Replacing the stuck leader can still take 10 s, and two sites then kept an ended cut for over 5 s in one run of four. The script does not count that, so the known issue stays, in narrower words.
Without the right to real-time priority the script would fail as before. What real time costs a controller at full size was not measured here.

**Real time for storing was later taken out again,** after [two runs at full size](the-chain-at-full-size.md) failed with it. The other changes stay.
