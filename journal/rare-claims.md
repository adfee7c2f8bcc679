# Three rare faults in claims, and a request that was never settled

A campaign at `2000236a` failed on these seeds. Each was the product's fault; no check was changed.

| Seed | What happened | What was done |
|---|---|---|
| Fuzzer 13817520, 13819040 | The `rationed` mark was set only once a review had denied someone. A viewer that `max_groups` held below its goal came to lack uplink instead, fell silent before the next review, and had no claim. In the second seed a mend had cleared the mark. | Marks are kept whenever the dearest tier would not fit, and all viewers are looked at when that begins. |
| Fuzzer 13611280 | A request was offered the room beside a critical viewer's claim. The fit then moved one of the asker's equals up into a lower priority's group, which could no longer be closed for that claim. | A request's offer also leaves room for such rides. |
| Fuzzer 13909747 | Beside a claim, an offer may open only so many kbit/s of new groups. The limit was tested on a channel's best item, but the knapsack chose a cheaper one that opened more, since lower priorities fell to a new group. The channel got nothing, at every review. | The grant steps down to the best item that opens little enough. |
| `--mix tight` 13600741 | An agent woke from a sleep, and gave a viewer a new reading of its clock. The viewer's next request had the id of an earlier one, and got that one's answer, which the client ignores for ever. | Remembered answers are matched by reading and id. |

Two other ways were considered and not built. Marking every viewer below its goal, at any site, would make an ample site look short to
a new leader. Making all rides before a request's offer, as a review does, would add moves at a restless site.

With the changes, 11,500 fresh fuzzer seeds, 200 default and 200 tight simulation seeds had no finding. Faults this rare would probably
not show in so few; the evidence for the fixes is the cases above, which `PriorityFuzzTest` and `ClocksTest` keep.

Together with [the age of a claim](the-age-of-a-claim.md), 3 of 8,000 further fuzzer seeds fail: 22001621, 22002068 and 22007983. They fail
without the changes above too. In each, a viewer at its goal falls silent just as a new leader takes over, and is then lowered for budget. The leader
takes it to have been silent for long and gives it no claim; the oracle expects one. The oracle was right, and the agent now times silences.
