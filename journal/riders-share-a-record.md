# Riders share a record

**The problem.** While a budget bound, each request took [a record of its own](../one-thing-per-record.md). A model's review measured 190 to 310 µs of the lane for each, of which the planner is a small part, and 10 to 17 s at p99 when 50,000 viewers woke together. Its untested trial let all requests that open groups can serve share a record, and had 4 to 7 s.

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
| Those for whom no step fits beside the claims above them | 0.54; 0.56 | 0.12; 0.18 | 0.01; 0.03 |
| At most eight in a record (kept) | 0.55; 0.56 | 0.22; 0.25 | 0.13; 0.14 |

The price alone fails in a deep shortage, where a priority that gets nothing has a price of 0. The share of askers left below their goal stayed within 0.3 points, but for 667 at 30%, where it rose from 47.4 to 49.0%. A request that waits alone gets its offer as before.
Without the bound, the planner's own time for a request fell from 60 and 69 µs to 28 and 23 at 50,000. With it, one run on crowded cores gave 72 and 65. At the smaller sites it did not fall, and runs on the busy machine gave 24 to 85 µs against 26 to 36. The channels of a batch are still surveyed once, since the timers of raises need their claims.

**Why eight.** Behind busy controllers a site holds back by counting records, so larger ones let more requests get ahead of a higher priority. `RequestStormTest` allows under 512, and had 515 with 16, 32, 64 or any number in a record. A window that counts requests would lift this bound, and was not built.

**Not measured.** The gain on real processes. A wake was not played to its end.

## Returning claimants

A successor has measured nobody. Each claimant that it then measured brought an offer to the whole site, and a record that raises admits nobody. The same review saw 60 to 91% of requests refused after a takeover at 50,000, and tried three changes together.

- Such offers now rest for 1 ms for each 100 viewers. Unlike the trial, the planner wakes when the rest ends, and it looks only at the viewers whose states have changed. In `ReturningClaimantsTest`, 100 claimants who come back a millisecond apart took a record each, and now take under five in all.
- A standby no longer visits every sleeper for a frame that counts no time.
- The trial also called 125 viewers in a busy tick, in place of 8. That was left out, since it was not measured by itself.

One real run of 25,000 viewers, before the bound of eight, had its owner killed in a burst. Joins took 2.8 s at p99, nobody was refused for overload, and no promise was broken. It was no pass, since 3% of the reports were dropped, on a host that stole 66 s of CPU meanwhile. The run of 0.7.0 beside it was not judged in its time, so there is no comparison.
