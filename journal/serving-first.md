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
