# Serving comes before rehearsing

## The problem

At full size the first audience took [15 to 53 s to join](where-the-time-goes.md), while compilers waited for 2.4 cores of four, reports were dropped and `priority` findings followed.
We played the site machine of [the storm](a-storm-on-all-cores.md), with 33,000 viewers on four cores, and timed it from the runner's start. The first 12 s or so start the controller and the viewers. These are single runs on a busy host.

| The site machine's JVMs | All have joined after, s |
|---|---|
| As they were | 40.0 |
| Compilers at nice 10 | 40.0 |
| No rehearsals | 19.1 |
| No rehearsals, and compilers at nice 10 | 19.1 |
| The same with one optimising thread, and no profiling while it is busy | 17.9 |
| No rehearsals, and the quick compiler alone | 15.8 |
| **Rehearsals that rest (kept)** | 25.3 |

We had blamed the compilers. **It was the three rehearsals,** and what they gave the compilers to do. No run of this table dropped a datagram, so the drops of full size were not reproduced on four cores.

## The decision

After each round of twelve cuts, `SpareTime` reads how long the rehearsal's thread has waited for a core, and the rehearsal rests for twenty times as long, up to 2 s. An idle machine is warm nearly as soon as before, and a full one within about a minute.
The first round does not wait, so a cut's classes are loaded and linked from the start.

| By the lab's own count, the first audience joined in, s | Before | After |
|---|---|---|
| 33,000 viewers | 26.7, 28.0, 27.3 | 10.3, 12.1, 7.1, 6.8 |
| 50,000 viewers | 26.5 | 12.5 |

The price is that a cut can now come at a younger process. A cut 8 s after the first audience took 106 and 91 ms at p99, and one 25 s after it 55, so **such an early cut still runs half cold.** None of this has run at full size.

## What lost

- **A lower priority for the rehearsal's threads** was not tried. They are Java threads, so one that waits for a core holds up every safepoint.
- **The quick compiler alone** admitted the audience in 7.9 s even beside the rehearsals, but in calm the lanes then took 0.42 to 0.57 cores against 0.36.
- **JDK 25's ahead-of-time cache** holds linked classes and profiles, but no compiled code, so it cannot replace a rehearsal. It saved no more than the class archive of JDK 17, which therefore stays the one mechanism on every JDK.

| `ClassTour`'s site, which is a start and six cuts, twice each | CPU, s |
|---|---|
| JDK 17 with ZGC | 7.4, 7.4 |
| The same with its class archive | 5.7, 6.3 |
| JDK 25 with ZGC | 8.0, 9.2 |
| The same with `-XX:AOTCache` | 7.0, 7.3 |
| JDK 25 with the serial collector and the cache | 6.1, 5.9 |

## A second look

At full size the first audience still took 29 s on the median machine. Of its 3.6 busy cores the lanes had 0.9, the optimising compilers 1.0, the quick ones 0.3 and the rehearsals 0.4, and the lanes waited for a core as long as they ran.

- **A resting rehearsal is not free.** Its made-up site wakes some 500 times a second, and each of the three took 3 to 4 s of CPU during a start of 30 to 47 s, however long its rests. So a round that finds the machine full now takes the site down. The rehearsal goes on once three looks in a row find an idle core, or after a minute.
- **The quick compiler waited twelve times as long as it ran,** behind the lanes that it was to speed up. It now has their share.

Each column had three runs on two cores, as in [the late raises](bugs/raised-late-behind-a-first-audience.md#what-it-gained), and three on four cores that the lab's viewers shared. All but the first have the mends of those raises too.

| The first audience, s | Before | Rehearsals that stop | **And the quick compiler preferred** | And nice -10 | One optimising thread in place of that | Both | One lane |
|---|---|---|---|---|---|---|---|
| Two cores | 51, 49, 47 | 35, 31, 36 | 34, 27, 32 | 33, 33, 34 | 22, 31, 26 | 31, 33, 32 | 22, 26, 21 |
| Four cores | 20, 19, 15 | | 15, 13, 11 | 12, 12, 11 | | 12, 14, 11 | 10, 11, 10 |

Nice -10 gains nothing on the slow machine, and one optimising thread would slow a large machine's warming, so neither was kept. The quick compiler's gain is small, and within the spread.
A cut of every link, 10 s after the first audience, took 215, 262 and 83 ms at p99 before, and 129, 171 and 113 after.

## One lane or two

| On four cores, with 33,000 viewers | One lane | Two |
|---|---|---|
| The first audience, s | 10, 11, 10 | 15, 13, 11 |
| A burst of channel changes: p50 / p99, ms | 21 / 73, 32 / 97, 19 / 66 | 15 / 34, 20 / 44, 15 / 33 |
| All joins' p99, with a cut of every link, ms | 103, 247, 86 | 45, 55, 44 |
| Reports that the kernel dropped | 0.7 to 1.1% | 0 to 0.2% |

Two lanes start later and serve better. The manual now advises two above 20,000 viewers, and the lab gives such a site machine two. An agent does not choose by itself, since each lane has a port that viewers must know.
