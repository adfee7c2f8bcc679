# Riders share a record

**The problem.** While a budget bound, each request took [a record of its own](one-thing-per-record.md). A model's review measured 190 to 310 µs of the lane for each, of which the planner is a small part, and 10 to 17 s at p99 when 50,000 viewers woke together. Its untested trial let all requests that open groups can serve share a record, and had 4 to 7 s.

**What was changed from the trial.**

- The trial made its riders offers in the same record, by priority. An offer lowers others, so such a record is not right "one at a time". Here a rider is made no offer, and a request that deserves one ends the batch.
- If a group's last old member leaves after a rider has entered, the record as a whole gives that group to the rider, and a checker cannot tell that from taking a claim's room. So that request ends the batch too.
- Where devices have different lowest tiers, a rider can raise what its channel must cost. Such channels take the old path.
- Leaves join the batch. My first version let them while someone was above its link, and the fuzzer found within 2,500 seeds that the freed room then waited. They now take the old path while anyone is parked or above its link.

**Which riders need no offer.** These are records for each request, in the planner alone, when 36% of a site change channel and up to 128 wait together. Each row has the rules above it.

| Viewers, at 30% and at 60% of need | 667 | 5,000 | 50,000 |
|---|---|---|---|
| Before | 1.04; 1.01 | 1.01; 1.00 | 1.00; 1.00 |
| Those at their goal | 0.86; 0.73 | 0.62; 0.41 | 0.52; 0.29 |
| Those for whom no step is worth the going price | 0.56; 0.60 | 0.55; 0.23 | 0.48; 0.13 |
| Those for whom no step fits beside the claims above them (kept) | 0.54; 0.56 | 0.12; 0.18 | 0.01; 0.03 |
| At most eight in a record (dropped later) | 0.55; 0.56 | 0.22; 0.25 | 0.13; 0.14 |

The price alone fails in a deep shortage, where a priority that gets nothing has a price of 0. The share of askers left below their goal stayed within 0.3 points, but for 667 at 30%, where it rose from 47.4 to 49.0%. A request that waits alone gets its offer as before.
Without the bound, the planner's own time for a request fell from 60 and 69 µs to 28 and 23 at 50,000. With it, one run on crowded cores gave 72 and 65. At the smaller sites it did not fall, and runs on the busy machine gave 24 to 85 µs against 26 to 36. The channels of a batch are still surveyed once, since the timers of raises need their claims.

**How many may share.** A higher priority overtakes only what is not yet planned, and a stalled site plans up to 256 records. `RequestStormTest` allows under 512 requests ahead of a critical one.

| Bound | Outcome |
|---|---|
| None, or 16, 32 or 64 in a record | 515 were ahead. |
| Eight in a record | It passed, but bounded renewals too, and kept a large site at 0.13 records for each request. |
| Riders share only while under 96 requests are in the tail | It passed. But once the tail was that long the planner filled it with single records, so 1,000 riders took 807. |
| Each rider counts as a record, and planning waits when they fill the span (kept, `TailRiders`) | It passed, and those 1,000 take under 100 records. Renewals are not counted. |

One case of that test demanded a record for each of its 1,000 riders. It now demands few, and a new case makes its old demands of requests that cannot share.

**What it gained.** [The benchmark](a-large-sites-takeover.md#what-all-of-it-gained) has real processes. At 50,000 viewers a burst takes 0.33 to 0.41 records for each request, where it took 1.0. At 667 nearly every request still waits alone, so nothing is gained there in records.

## The test that failed with riders

In one case of `OverloadedControllersTest` the controllers have a twentieth of a core, a sync takes 800 ms, and the leader is paused every 3 s. With riders, a premium viewer waited 8 s for a raise.
We had guessed that it was a rider that missed its offer. A trace of its site showed otherwise. Its raise was planned in time, at the first review that had measured it. Storing then took up to 9 s, so that record was voided for the age of its reports, as `fresh` demands, and so were the next two.
The case judges without the allowance for faults, so it passes only if storing happens to be quick for a moment in every 8 s.

| Of seeds 1 to 8, those with such a wait | |
|---|---|
| Without riders | 6 |
| With them, sharing while the tail is short | 2 |
| With them, as kept | 2, 6 |
| The same, and nothing is planned behind a record that has grown too old | 3, 5, 6, 7 |

The last row was meant as the cure, since all such records are doomed. It let seed 2, the test's own, pass, and was worse on the whole, so it was dropped.
While other work changed how records are sent and committed, seed 2 passed twice, failed three times, and then passed again. In the last failure the controllers stored nothing of that site for over 4 s.
**The test passes on the code that landed, by the same chance as before.** We changed neither it nor the checker for this. Only quicker storing can mend the cause.

## Returning claimants

A successor has measured nobody. Each claimant that it then measured brought an offer to the whole site, and a record that raises admits nobody. The same review saw 60 to 91% of requests refused after a takeover at 50,000, and tried three changes together.

- Such offers now rest for 1 ms for each 100 viewers. Unlike the trial, the planner wakes when the rest ends, and it looks only at the viewers whose states have changed. In `ReturningClaimantsTest`, 100 claimants who come back a millisecond apart took a record each, and now take under five in all.
- A standby no longer visits every sleeper for a frame that counts no time.
- The trial also called 125 viewers in a busy tick, in place of 8. That was left out, since it was not measured by itself.

That alone left a takeover at 50,000 with a p99 of 7.4 s. [The rest](a-large-sites-takeover.md) was elsewhere.
