# The planner

## The problem

The decision is a multiple-choice knapsack with eight objectives in strict order. It must be near the optimum, hold `priority`
exactly, and cost microseconds per request, at sites in shortage too.

Yang, Kim and Lam (ICNP 2000; the abstract was read) partition one session's receivers by dynamic programming, and find that 4
or 5 groups give most of the gain. That needs one utility for all receivers, ordered by capacity. Ours differ by device and
loss, and measured scores need not rise with the rate. But the rates are fixed and few, so each channel's sets of tiers are
simply enumerated. Going from the top down, and adding a tier only if it helps some kind of viewer, keeps that small.

Treating parking as four more levels of the same vector removed a separate parking algorithm: one loop does both.

## Three solvers

All three are in `Knapsack`, and `PlannerBenchmark` compares them: seeded audiences on the built-in catalog, budgets of 5% to
95% of need. Times are for the solver alone, p50 / p99 in µs, on a busy machine.

| Viewers | Plans | Greedy: worse than the optimum for 1% less | Greedy | Greedy with search (kept) | Exact |
|---|---|---|---|---|---|
| 50 | 300 | 16 | 8 / 82 | 12 / 276 | 26 / 428 |
| 200 | 300 | 5 | 15 / 43 | 17 / 248 | 65 / 796 |
| 667 | 300 | 0 | 34 / 73 | 31 / 145 | 96 / 655 |
| 5,000 | 40 | 0 | 106 / 155 | 110 / 155 | 281 / 1,156 |

A run on an idle machine gave the same counts and like medians, but longer tails (at 667: 113, 838 and 5,413 µs); 300 plans are few for a p99.

The search was never worse. Greedy fails on small sites, where one step is more than 1% of the budget. The search puts greedy's
own price on uplink; for large sites that bound alone proves the plan, so it costs nothing there. Exact solving was cheaper than
I expected, but its p99 alone is over the 0.5 ms allowed for a refit, and its state lists have no small bound on odd ladders.
It serves as the lab's optimum. Both are held against CP-SAT in `OptimalityTest`; 120 seeds (360 cases) passed.

## Two paths

Re-solving the site for each request is out of the question at 84,000 a second. While the budget does not bind, a request looks
only at its channel's open groups, and waste is left to a review. In shortage, admission needs "would the higher priorities
still fit?" That is a sum over channels, so it is kept as a running total and a request rebuilds two menus.

The first version rebuilt those two channels from the ledger for each request, which is quadratic when thousands tune to one
channel in a batch. I found that by reading, not by a test. Rosters are now edited in place.

Allowed waste was 2% at first, which left the live uplink 4.6% over the optimum, close to the 5% goal. At 1% it is 3.0%, for 3.8
moves per viewer-hour in place of 3.2 (`evening.yaml`, 4 sites; the link filter changed between the two runs as well).

## Making a cut cheaper

The profile of a 667-viewer cut was flat: about 60% building menus, 10% solving, 20% moving viewers, with 490 KB allocated.
Flat tables in the menu search, a primitive heap, and skipping amends that cannot fit took the median from about 600 µs to
about 450 on a busy machine. A branch-free vector comparison gained nothing and was dropped. Keeping every site's menus ready
was not built: busy channels change between reviews and are most of the cost, and a successor has no menus when it matters most.

On an idle machine a cut then took 376 µs, and 661 at p99, against a goal of 500. [A second pass](planner-speed.md) shared
menus between channels and sites.

The compiler matters more. The first 20 cuts in a JVM that had only run reviews took 1.3 to 2.4 ms each, which is why
controllers rehearse storms.

## Bugs, and how each was found

| Bug | Found by |
|---|---|
| Every step kept `priority`, but a record did not: one step lowered a viewer, and a later one freed room. 37 of 60 seeds. Hence amends. | `LivePromisesTest`, on its first run |
| Amends looped for ever: fitting counted a channel at a better item than it carried, and then spared it the move. | The same test hanging; a thread dump |
| Amends missed a viewer whose old tier was on no menu item, because a cheaper item that also raised a higher priority hid it. They now try every earlier level too. | The same test (11 of 400 seeds), and the checker in the first real storm |
| A link ceiling means "no lower than the tier held when surveyed". Applied to a tier assigned since, it lowered viewers 70 ms after a channel change. Digests now carry the version surveyed. | The checker's `fresh` rule, in the first real storm |
| A mend that repeated an expired move wrote no change, so the viewer moved under the expired record's number. | Simulation |
| A review gave scraps to basic viewers while standard ones waited out a hold-down. | The checker, at 3,000 sites |
| A channel change in the record of a cut took the only critical viewer off a channel, which stayed carried while another critical viewer was parked. A record that parks now takes no requests. | Simulation, 2 seeds of 10,000 |
| A move forced by `max_groups` was labelled `BUDGET`. The label now comes from the final plan, not from the step that moved the viewer. | Simulation, 5 seeds of 10,000 |
| A quiet site stopped reviewing one period before its last arrivals counted as settled, and kept its waste. | `LivePromisesTest` |

The lesson of the first, third and seventh: the promise is about the record, so it has to be established on the record's net
effect, as the last step.
