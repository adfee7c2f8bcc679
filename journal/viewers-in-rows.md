# A site's viewers in one array

## The problem

A viewer was a `Session`, a `ClockSync` and a `LinkFilter`, made when it joined and so scattered among those of other sites. With 83,000 viewers, taking reports cost an agent 164 ms a second,
or 2 µs each, and the two passes over all viewers (the survey, and the look for shared loss) 130 more. We took most of that for waiting on memory.

## Options

| Option | Verdict |
|---|---|
| One large object for each viewer | Still a page walk for each, and no order for a pass. Not built. |
| A column for each field | Best for a pass, but a report would touch some twenty cache lines. Not built. |
| Load a row into fields, and store it back | The logic would stay as it was, but a forgotten store would be a silent fault. Not built. |
| A row of 31 longs for each viewer, with the classes as views of it (`PackedRow`) | Kept (`c682ed5a`). |

A row has all that a survey, a report or a Confirm needs. `Session` remains for the rest, such as requests and tellings, and is a view of its own row, so no field is kept twice.
`ShortWay` takes a datagram that comes from the known address and holds the present number. It looks up a whole batch one step at a time, so that the cache misses overlap,
and makes no object. Anything else takes the old way. A standby answers check-ins from the buffer that it read them into, with one `sendmmsg` for a batch (`2403116d`).

## What each step gains

The lanes' ms a second for 55,000 viewers that send singly, on two agents of an 8-core virtual machine. A trial build switched one step off for 500 ms at a time, 40 times in random order.

| | Owner | Standby |
|---|---|---|
| Everything on | 370, 377 | 83, 89 |
| No short way | 438, 447 | 106, 112 |
| None for Confirms and check-ins | 360, 372 | 106, 116 |
| Rows not fetched ahead | 378, 389 | 82, 91 |

**The rows alone gain nothing.** With every datagram still on the old way, whole runs gave an owner 470 and 498, against 432 to 537 with objects. A report then fetches the
`Session` as well as its row, which probably eats what the passes save. They pay through the short way. Confirms on the short way show no gain in calm, where they are few; a storm has one for each viewer.

The endpoint now holds the key and an IPv4 address as numbers (`e2f9d745`). Sealing a cold site's 667 datagrams takes 134-183 µs, against 249-314, in a benchmark
of 375 sites; with the quick compiler alone, 253-266 against 391-417. That commit also fetches the index ahead, which had 16 ms in a profile. Two pairs of runs gave an owner 354-439 with it and 390-432 without, which proves nothing.

## Wrong guesses

We took the survey for cache misses too. Over flat rows it still takes 110 ns a viewer (`LinkSurveyBenchmark`), spread over twenty small methods.
Loops without branches for the window's least and most, and for the ladder, gave 121 ns with the same states, and were not kept. A short cut for viewers with ample room would repeat the filter's rules
in a second place, for perhaps 2% of an agent, and was not built.
