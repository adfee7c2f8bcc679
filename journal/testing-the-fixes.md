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
