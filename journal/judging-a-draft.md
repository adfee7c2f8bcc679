# A draft is judged by its result

## The problem

An offer may open only so many kbit/s of groups beside the claims of higher priorities. But the fit that follows can spend more. To pay for the grant, it may move one
of the same priority up into a lower priority's group, which can then no longer be closed for a claim. Or it may regroup a channel, and so make a claim fit that did not before.
Default simulation seed 44500822 and fuzzer seed 24509199 were of the first kind. The second had been seen only in the code, and a script of five requests reproduces it.

The fuzzer seldom saw either, because its oracle skipped a waiting viewer whenever the record also moved an equal or higher priority, or regrouped anyone. With a rule
that looks at the result alone, and the `rides` mix, 0.3.0 fails 3 of 2,500 seeds.

## The options

| Option | Result |
|---|---|
| Guess before the offer (0.3.0). A request left room for every possible ride, and a review left out the room of regroupings. | Each guess covered one of the two paths. Both scripts in `TakenRoomTest` fail. |
| Use both guesses on both paths | Not built. The guess for rides sums the worst ride of every channel, so a review beside any claim would raise almost nobody. |
| Undo the offending grant in the draft | Not built. A fit is maximal only if nothing edits its plan afterwards. |
| **Check the finished draft, and draft again** | No failure in the same 2,500 seeds. Both guesses are gone. |

A group whose members have all just gained it, above their lowest tiers, has an opener: its highest priority. The claims above the opener must fit with the opener and its betters
where the draft has them. If they do not, that priority and all below it get no offer and no ride in this record. There are at most four drafts, and an earlier trial of
the same design made a second one 76 times in 4.1 million records. The limit on the offer stays, since without it most drafts beside a claim would be thrown away.

The price is that a whole priority waits for the next review when one of its raises overreaches. The oracle's limit on late raises has not caught that.
Its one finding in 62,000 seeds, `silence` 206992, is also 0.3.0's, and was its own mistake. A dip came while a viewer waited, an equal took the room that the dip had left, and the rest
came with the rise, which is held. The oracle allowed for that only if the wait had begun under the lower budget.

## Smaller answers mended with it

| Wrong answer | What we chose |
|---|---|
| At an unmeasured site, an asker opened a fifth group, and `max_groups` lowered others. | The asker takes its best open group, but only if the channel has none to spare. An earlier trial capped it always, which would hold down askers that harm nobody. An asker below every open group still forces a regrouping, since the lowest tier is always an option. |
| Raises went over a held budget. | The guess was right: the offer counted on lowering lower priorities, and the fit, which knows the real budget, did not lower them. A script reached 3,000 kbit/s under a held 2,000. Fitting to the held budget would pass those viewers over. So on a flapping uplink a raise now spends only what is free. A steady uplink's hold keeps the old rule, because a raise that was due before the rise would otherwise be late. |
| At 6% of need, an earlier trial refused 10.6% of critical requests and 21.8% of basic ones. | That is right. Nobody is parked for a request, so once all are on their lowest tiers, a request for a new channel fails whatever its priority. |

The other five are one line each in commit `f90ac09b`.

## Quality

`tiercast compare --seed 101`, measured before and after all of these changes:

| Scenario | At goal, before and after | Mbit/s | Moves an hour |
|---|---|---|---|
| `evening` | 97.1%, 97.1% | 838, 838 | 4.7, 4.7 |
| `half-need` | 65.8%, 65.8% | 400, 400 | 23.7, 23.7 |
| `flapping` | 64.9%, 64.9% | 384, 384 | 9.7, 9.7 |
| `dip` | 82.9%, 82.9% | 611, 611 | 50.7, 50.7 |

Only two figures differ, both in `half-need`: `basic` viewers are at their goal for 55.8% of the time against 55.9%, and reversals are 4.60 an hour against 4.59.
