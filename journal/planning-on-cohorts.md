# Planning on cohorts

## The problem

Under a binding budget, a channel change took 80 µs at a site of 667 viewers and over a millisecond at one of 50,000. In a burst that site gets 2,100 requests a second, so it needed over two cores, and has one thread.
An earlier profile put 74% of the time in `ChannelAudience`, which made and classified a seat for every viewer of the request's two channels, and again for the next record.

## The design

A seat now stands for any number of viewers. A `CohortRoster` files each slot of the ledger in a *cohort*, whose key holds all that any rule reads: tier, priority, device, options, loss, and a silent viewer's claim.
A draft moves cohorts, and gives a seat of its own only to an asker, a mended viewer, or one whose link has just changed. Members are listed when the record is written.
So admission, offers and claims kept their rules, and only count viewers where they counted seats.

| Option | Verdict |
|---|---|
| Keep a seat for each viewer between records | Not built. It saves the allocation, but every pass over a channel still grows with it. |
| Cohorts in the ledger | Not built. They depend on link states, which no ledger has, and five copies would pay for them. |
| Follow each record into the cohorts | Not built. It would repeat `Ledger.apply`. The roster only notes which slots are stale, and reads those again. |
| A map from viewer to cohort | Arrays by slot take 12 bytes a viewer, and a leaver only makes two slots stale. |
| Keep every cohort at every site | In a small channel most cohorts are one viewer. A site with room to spare keeps only channels of 16 or more. |

## Each step

These are means in µs for one change at half of need, from `SiteSizeBenchmark`, one run each. The small site has an agent's default options, and so the quick compiler alone.

| Step | 667 | 50,000 |
|---|---|---|
| Before | about 80, by the trial below | 1,235 |
| Cohorts; and a menu's search adds up the viewers that rank the tiers alike (`Tastes`), and knows a census that it has just seen | 64 | 64 |
| Claims are sorted by the room that they need; a fit starts at the first level that is short, and leaves out channels with nothing at stake there | 36 | 51 |

We did not time the parts of a row apart. **Wrong guess:** that the audiences were the cost at every size. Cohorts gained a small site about a tenth. Its time went on passes over all 200 watched channels, of which a request made a dozen.
What is left is flat: menus take a quarter to a third, and audiences and claims a sixth each.

## Result

A throwaway trial played the lab's population at one site, and timed planning, encoding and two ledgers' applying together. The builds ran in turn, three times each, on three cores of a busy machine.

| | Viewers | Before | After |
|---|---|---|---|
| A change at half of need, µs | 667 | 102, 81, 76 | 44, 40, 27 |
| | 5,000 | 126, 151, 137 | 31, 33, 21 |
| | 50,000 | 1,203, 1,642, 903 | 43, 42, 31 |
| The same in a burst | 50,000 | 1,149, 1,418, 988 | 37, 42, 28 |
| Link states and reviews at half of need, ms a second | 50,000 | 17, 23, 11 | 2.0, 2.2, 1.4 |
| The longest of those, ms | 50,000 | 34, 49, 26 | 11, 8, 6 |
| Link states and reviews with room to spare, ms a second | 50,000 | 4.9, 5.8, 5.8 | 1.9, 1.4, 1.1 |
| A cut to half by the whole planner, ms | 667 | 1.3, 1.2, 0.8 | 1.5, 1.4, 1.0 |
| | 50,000 | 62, 42, 43 | 41, 55, 26 |
| A void and the next request, ms | 667 | 0.23, 0.19, 0.12 | 0.27, 0.24, 0.16 |
| | 50,000 | 24, 20, 17 | 13, 17, 11 |

The goal of 50 µs at 50,000 is met, and that of 25 at 667 is missed with the quick compiler; with both compilers the benchmark shows 23. A request allocates 16 to 19 KB, where it took 43 to 855.
A small site pays about a sixth more for a cut or a void, since it files its viewers first. A large cut gains little, as it still writes and applies a row for each move. An owner cuts by rules, in 2 ms.

Requests had once seemed 3 to 55% slower than in 0.5.0. In turn with the runs above, 0.5.0 took 69, 70 and 94 µs at 667 viewers, and 133, 162 and 155 at 5,000. One build varies by a third from run to run, so we found no regression to trace.

## That it decides the same

Of 4,000 seeds of the fuzzer, in all five mixes, 3,996 gave the same records as the old planner. A grant takes an open group that is as good, so it matters which of two viewers is granted first. That used to follow the ledger's lists, and now follows the cohorts' keys.
Three of the four agreed once the old planner sorted its seats so, and the story of the fourth shows the same kind of tie. The later steps changed no record in 1,200 seeds.

`CohortsTest` holds crowded sites against a twin without cohorts. By comparing records alone it missed seven of nine planted faults, since a stale cohort seldom changes the next decision. So it also checks a roster slot by slot, which catches four of those.
Two others drop the notes of changed claims, which today always come with a changed link or a move. The last miscounts the moves of a regrouping.

## Two surveys fewer

A request surveyed the channel that it entered twice, and the next record surveyed both its channels again. A channel that a viewer has only left cannot have changed since, so both repeats went (`6d66390f`).
These are means in µs from `SiteSizeBenchmark`, for 50,000 changes at half of need, with each change switched off in turn. Each size has the options that its agent would have, so the large site runs under ZGC. All rows made the same decisions.

| | 667 | 50,000 | KB allocated at 50,000 |
|---|---|---|---|
| With both | 33, 42, 28 | 98, 77, 88 | 17.5 |
| The channel that was left is surveyed again | 35, 35, 33 | 111, 91, 113 | 19.5 |
| The channel that was entered is surveyed twice | 35, 40, 34 | 98, 111, 118 | 17.7 |

The large site gains about a sixth from each, and the small site's gain is lost in the noise. **On this machine both goals are missed,** though the medians were 19 to 29 and 45 to 63.
Its other 28 cores were busy and share the last cache. The build from before these changes took 38 and 43, and 94, in runs of their own, so we put the distance from the table above down to the machine and the collector. We did not separate those two.
At 50,000, going through a channel's cohorts takes 29%, mostly in waiting for memory, menus take 20 and claims 13. At 667, menus take 18%, claims 11 and offers about 20, and no method takes over 4.

## Left

A review still looks at every cohort and makes several menus for each channel. At 50,000 viewers that is 6 to 25 ms in one piece, the most where many have loss. After a void the roster reads every slot again, and a short site is reviewed, in 11 to 31 ms.
A trail of stale slots for each version would spare that, but most voids come with a cut, which changes most slots anyway.
