# Tests that failed by chance

About four of ten full CI runs failed, each in another test on real processes. No test was rerun until it passed, and no limit or assertion was changed.

## Method

Each job on real processes or real sockets ran at least once with two jobs to a core, which is twice CI's crowding, and every failure was traced. Each failure's cause was then brought about on purpose, on the old and the new code.
Eight cores allow about one such pass in 45 minutes, so a fault that shows in one run of twenty has probably been missed. We also read the tests for fixed waits and exact counts. That found nothing that the runs confirmed. The fuzzers and properties have fixed seeds, and only the independent check draws a new one.

## Mended

| Failure | Seen | Cause | Brought about by |
|---|---|---|---|
| `VideoIT`: no admission was judged | Twice in CI | [The first joins raced the lab's watch](bugs/video-run-fails-after-its-summary.md) | Dropping the watch's first SYN. The old lab judged 0 joins, and the new one 12. |
| `VideoIT`: a restart cost 3.6 s of picture | Once, on a machine with three times too much work | [Frames were dated by the clock, though the head-end was seconds behind](bugs/late-head-end-damages-pictures.md) | Pausing the head-end for 40 ms in every 70 |
| The independent check: viewers were told of a delivery before it was saved | Once, on three cores | The run stopped its monitors and then its viewers. Sites still raise viewers then, so one heard of a delivery that no monitor had seen. The viewers now stop first, and the monitors read up to that moment. | Ten seconds between the two stops. One second caught no delivery. |
| The independent check: a delivered move was not stored | Once, with two runs on the same cores | The API listed only the net effect of a site's unconfirmed records. A raise had been delivered just before the site was cut off, and was missing, though the records after it were there. A later stored record must have taken it back. Such a move is now listed. | `SiteQueriesTest`, not on real processes |
| The independent check: a basic request took a standard viewer's room | Once in CI, with cores to spare | [A bug of the planner](bugs/request-takes-regrouped-room.md) | `TakenRoomTest`, not on real processes |

The third looked like a lost disk's fault, since the run had one. The record showed that the delivery was missing altogether, and that its time was the run's last tenth of a second.

## Failed only for lack of cores

These limits count real time, and were missed with one and a half or two jobs to a core. They are unchanged, so a host that is that slow will fail them.

| Job | What happened | With cores of its own |
|---|---|---|
| `RunIT`, every kind of fault | Three restarted controllers took 15 s to listen and 5 s more to serve. An ended cut so stood for over 5 s after the fault's end. | Not seen |
| `outside-check/upgrade-from-0.6.0` | A restarted agent first answered some requests 3.7 s after it was ready, against 2. Its lane was not waiting for a core, so nothing was excused. What it did wait for is not traced. | 0.8 s at worst, in one run |
| `hosts/fleet` | It reached the runner's limit of 720 s, twice, in its last steps. | 400 to 460 s |
| `OutsideCheckIT` | It is spoiled, which CI counts as a failure, once a site lacks a core for half the run. | 22% and 40% on eight cores. CI gives it 14. |

The short independent check had at least twice the cases that it needs, except where their number is fixed by its plan.
The script of starved controllers, which must show its bug, had 13 and 31 findings.

**`nice` does not protect a CI run** from work in other sessions of the same machine, since Linux shares cores out by session first.

## A second pass

| Failure | Seen | Cause | Change |
|---|---|---|---|
| `RealLoopTest`: the loop spun for up to 0.96 s | In 6 of 50 runs of a copy, on crowded cores | The JVM's own spin. A signal to the spinning thread found it twice in `handle_wrong_method`, which it calls over and over while the thread that it has interrupted is discarding compiled code. In a node, [the governor](real-time-and-spinning.md) ends that. The test has none, since it judges the queue. | The same test, with the same limit, runs in a JVM that compiles nothing. With Netty's queue it failed 4 times of 4, and with ours it passed 18 of 18 beside CPU hogs. |
| `WebPlayersTest.aResponseTellsItsViewer`: the first viewer was untold | In 3 of 61 runs with added pauses, on crowded cores | The test cut the budget once a new catalog was stored. If that was not yet delivered, the site's early cut rightly used the old tiers, and moved both viewers. | It waits for the delivery. |
| `EnrolmentIT`: the forwarder never heard of a revocation | Once, with a small share of three cores | The test stopped that machine's renewals, and ran two more commands while its certificate ran out. | It revokes first. |

We were wrong about the first two. We blamed the loop's spin on a backlog of tasks, and then on Netty's polling, since Java's stack traces are taken only after such a spin has ended. We blamed the untold viewer on a raise, which that rig never grants.

`EnrolmentIT`'s refusals as cut off did not come back, and remain untraced. Its certificates are so short that an agent replaces all its links at once, but that refuses nobody in `RenewedLinkTest`. A site does refuse, as it must, when all controllers are silent for 650 ms. That fits the one failure, whose controllers also lost touch with each other.

With two copies on three cores, it also once raised the alarm `certificate`. The renewal came 4 s late, and the new link was not up 3 s after that, which is all that a life of 30 s leaves. That limit counts real time, and is unchanged. With three cores for one copy it passed five times of five, once beside a CPU hog.

`RequestStormTest` is simulated, but an unrelated change of timing failed it. It counted the answers that had arrived when a critical viewer's did, and 129 others leave with that one, so the network's jitter chose between 425 and 526. The records were the same in both. It now counts those that arrived a millisecond or more earlier, against the same bound, and counts 958 if that viewer is made basic.

The independent check's upgrade from 0.6.0 failed once, with seed 173100, because a sleeping viewer had lost its group. That viewer had asked to leave just after its forwarder was killed, and had been answered `pending`. The opening after the restart carried the stored leave out, as [one round trip](one-round-trip.md) says it must. The check knew a leave only by its key in a record, and an opening shows none.
It now also accepts the first opening after a restart, or a table found on connecting then, if that leave was the viewer's last unrefused request and was sent before a killed forwarder was back. Its test has that case, and six near ones that must still fail. The last is a second reader's, who found the first version too loose.
