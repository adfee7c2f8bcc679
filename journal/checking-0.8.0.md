# The last checks of 0.8.0

A model that wrote none of the product ran these, on eight cores of a busy virtual machine, with all data in memory. It also made [the mends](two-nodes-of-a-site.md) that they called for, which another model attacked. No rule of any check was changed.

## What the independent check leaves out

Its rules cover the five promises of the brief, and all seven names of `docs/promises.md`. Its README did not say that it plays no trees of links, shared lines, ports or data centres, and now does. Only the product's own checker judges priority and budgets on those.
Its largest move is of about 1,100 viewers, where the brief has 5,000, and it has eight sites, where the brief's storm has 60. Its proxies block datagrams, but neither repeat nor reorder them.

## The independent check

Each part ran alone. The first run had the default options of the JVM. The others had only the quick compiler and no rehearsals, as CI's parts do, since the many restarts otherwise starve the sites.

| Part | Seed | Build | A site lacked a core | Verdict |
|---|---|---|---|---|
| `standbys` | 609358 | `7e8d62fa4` with the first mend | 50% | Spoiled |
| `fallbacks` | 218452 | `5d3d3b5c7` with the three mends, before the attack | 30% | Passed |
| `standbys` | 751368 | The same | 26% | Passed |
| `lone` | 453356 | The same | 6% | Passed |
| `controllers` | 376042 | The same | 6% | Passed |
| `standbys` | 97509 | `ca39e180d` with the mends after the attack | 59% | Spoiled |
| `orders` | 766723 | `3ed6ba89b` with the mends as they landed | 21% | Passed |

No run broke a rule. Judged together, the five that passed have enough cases of every rule, and all the hard cases. They are of two builds, so the whole check has not yet passed on one commit, and `standbys` has not passed on the mends as they landed.
The second spoiled one had stalls of 1.7 s with no fault, which we did not trace. Without any allowance, one of its 35,653 first answers took over 2 s, namely 2.10.

## The hard cases

They ran once each, on the build of the first four parts that passed. Nine of the eleven in `hard-cases.txt` passed, and so did `told-raise-is-taken-back.py`. All set up as they stand.

| Script | Result |
|---|---|
| `herd-of-links.py` | Sites were served 7.9 s after their path returned, and 0.2 s after one controller's restart. After that of all three it took 40.7 s, against 30. Each controller's one core was full throughout, and 4,663 dials were accepted for 2,250 links. Those links take 0.7 of the core in calm. |
| `starved-controllers-break-priority.py` | It had 343 findings of `priority`, of which those printed were late raises. It [once passed](storing-while-starved.md) with the shards in real time. |

On `3ed6ba89b` with the mends, the herd was served after 32.0 s, in one run, and so still fails. CI showed the starved controllers' bug on a later build too. Controllers store in real time only on six cores or more, which those two runs did not give them. Real time on fewer cores is the one thing that has passed the starved script, and we did not try it again.

## Fresh seeds

Of 10,000 seeds from 41000000 on `7e8d62fa4`, ten failed, all by [one bug](bugs/lowered-for-want-of-a-survey.md#the-same-for-a-claim). They pass with its mend. `--mix starved --seed 9200017`, which once had a late raise, passes on that build. Its history has changed since, so that proves no mend.

## What else the lean store was to show

| Demand | State |
|---|---|
| The simulation loses, repeats and reorders datagrams | It does, for whole runs of some seeds (`Plotter.posts`). |
| It plays snapshots | By reading it does, since a shard saves one after 64 kB of log. Nothing counts them, or those that are sent to a replica. |
| It plays a dying history | Seeds run no history at all. One fixed night kills controllers that record (`RecordedNightTest`), and `KeptHistoryTest` and `HistoryIT` kill the recorder alone. |
| 20,000 fresh seeds | 10,000 ran, on an earlier build. |
| The data and backups of 0.5.0 to 0.7.0 open whole | `ReleasedDataIT` opens and restores those of 0.1.0 to 0.7.0. |
| CI upgrades a loaded 0.7.0 with every picture on | The part `upgrade` does so with 800 viewers. It judges the forwarder's table and no video, and CI accepts a spoiled run. |
