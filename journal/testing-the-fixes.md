# What testing the fixes found

Three testers, all models, first searched 0.4.0 for about 45 minutes each, and found 17 bugs that were not on the list. Six fixers worked beside them, and three more afterwards.

Each group of fixes then went to a new tester, which read the change and tried to break it on real processes. Five such testers made 25 finds in at most half an hour each. Eighteen were regressions, which 0.4.0 did not have. Every one of those fixes had already passed its own test and its bug's script.

| Tester | Finds | Regressions | Still open, wholly or in part |
|---|---|---|---|
| `site-fixes` | 8 | 5 | 2 |
| `controller-fixes` | 4 | 3 | 2 |
| `decision-fixes` | 4 | 2 | 2 |
| `player-fixes` | 4 | 4 | 3 |
| `wire-fixes` | 5 | 4 | 3 |

The regressions had three patterns.

- **New saved state met an old disk or a roll-back.** Saving the monitors' readings cured one bug and made two, since whatever a disk remembers can come back.
- **A figure got a second author.** The leader and the site both applied `tv_share`, and undid each other a hundred times a second.
- **A guard refused honest input.** Rules against stale readings, ditto marks and undated reports each also caught a slow path, a postal address or a patient player. Each script showed only the bad case, so nothing asked what else the rule would catch.

The testers did not reach `cluster recover`, the gate before the settings, hung controller disks, the numbering of declarations, `cluster gone`, slow paths to the controllers, the uplink's hold, or a forwarder that is killed during a handoff. The fixes for their own finds have had no further tester.

## The second pass

Three more testers searched 0.5.0 as it then stood, and made 18 finds. All were fixed. Each group of fixes again went to a new tester, and those six made 26 finds.

| Tester | Finds | Still open |
|---|---|---|
| `tester-lead-fixes` | 5 | 0 |
| `tester-site-fixes` | 4 | 0, though three fixes leave a rest |
| `tester-wire-fixes` | 4 | 4 |
| `tester-decision-fixes` | 4 | 4 |
| `tester-player-fixes` | 3 | 3 |
| `tester-restore-fixes` | 6 | 6 |

So a fix that nobody has tried to break should be doubted. Two patterns were new. A rule that guesses between two histories from one input moved the fault from one history to the other, as with CMCD's tracks, undated reports and a lone restored controller. And a patch of the reported case left its neighbours: ditto marks took four rules, until one asked what a swallowed row looks like, and not what a mark does.

## The third pass

Three testers searched the code as it stood, and made 17 finds. Fixers worked through the 17 that were left from the second pass at the same time. Each group of fixes then went to a new tester, early enough that their finds could be fixed too.

| Tester | Finds | Regressions | What became of them |
|---|---|---|---|
| `player-fixes3` | 6 | 6 | Three were fixed, and three fixes were undone. |
| `decision-fixes3` | 3 | 2 | One was fixed, one fix was undone, and one is open. |
| `site-fixes3` | 3 | 3 | Two were fixed, and one is a cost that we keep. |
| `wire-fixes3` | 4 | 3 | One was fixed, and two fixes were undone. |
| `restore-fixes3` | 1 | 1 | Its fix was undone. |
| `restore-fixes4` | 3 | 0, by reading | All are open. |
| `loss-fixes3` | 3 | 3 | All are open. |

Seven fixes were undone, and most had one thing in common. They were for bugs whose two histories give the same input: a narrow link or a player that catches up, a member that moved or one that is gone, a reused number or a revoked token.
Such a fix passes its script by taking the script's side. Before building one, write down the honest history that gives the same input, and test that first.

The fixes that held replaced a guess with a fact that somebody has: the dates in a catalog, the monitor's name in the ledger, a viewer's own tier as its starting point.

Two fixers took the same field numbers in a note that is several messages end to end, and two chose one class name. Neither shows in a diff. The first was caught by a fresh seed, and the second by the first full run of the tests.

## Planted faults for the history's test

`tools/limits/history-tells-what-viewers-were-told.py` met three planted faults, one at a time, and named each: a report that counts a third of parked time, a `why --at` that ignores parking, and events with a wrong former rate. It passed with none.
