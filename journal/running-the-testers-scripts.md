# Running the earlier testers' scripts

The 273 listed scripts of the testers of 0.6.0 and before ran on `98b43b4c`, with two cores each, or four for those that make a crowd.

| Result | Scripts |
|---|---|
| Passed | 266 |
| Passed only on eight cores, at `66db7e96` | `console-pages-choke-a-large-site`. On four, its set-up's 6,000 joins a second were refused for overload, which it counts. |
| Could not offer its load, on four cores or eight | `burst-collapses-a-lane`, whose crowd ran 3 and 8 s late |
| Showed their bugs | `successor-parks-for-a-stored-join`, `told-raise-is-taken-back`, `rate-switches-off-the-reports`, `box-that-began-on-the-slate-has-no-sound` |
| Not run, since CI shows its bug | `starved-controllers-break-priority` |

**Four of their libraries start three controllers without `--peer`,** which this release [refuses](bugs/founder-starts-without-its-peer.md). They are `desk/desklib.py` and the three copies of `crowd.py`. Their scripts fail to set up as they stand, and the results above are of copies that take that one upgrade step.
I weighed exempting a cluster that was founded with three. Its folder cannot show that, and both released manuals ask for the option, so the rule stays.

## The second run

The 102 scripts of the six lists of open bugs ran again, on `c73970db` (`upkeep.txt`, `tickets.txt`) and `f6f38fb1` (the others), with two cores each on a busy machine. `fixed.txt` did not.

| Result | Scripts |
|---|---|
| Passed | 90 |
| Found [a regression](bugs/restored-log-outcounts-the-table.md#the-same-mistake-a-second-time), and passed after its fix | `upgrade-before-report-drops-viewers` |
| Passed once the launcher had its manual beside it | `target-label-region-triples-alerts` |
| Showed their bugs | `told-raise-is-taken-back`, `box-that-began-on-the-slate-has-no-sound`, `starved-controllers-break-priority` |
| Failed on two cores, where they ask for six | `burst-collapses-a-lane`, `console-pages-choke-a-large-site`, `look-ups-hold-up-a-large-site` |
| Did not set up, since their library gives no `--peer` | `large-site-on-a-thin-link-never-opens`, `restless-reading-chokes-a-large-site`, `forwarder-restart-costs-the-owner-its-sites` |
| No longer sets up | `full-site-stays-on-dead-tier` |

The last waits 10 s for a box to leave a dead tier at a full site. That now takes 12.7 s until the forwarder has seen its switch leave fast, and 4 s with `--leave-ms 0`. It is the cost of [lending no room that may still be in use](bugs/lent-room-is-overfilled.md). With a longer wait, the script's own bug did not show.

## After one commit, differences and the history's process

We ran `lines.txt`, `tickets.txt`, `history.txt` and most of `sites.txt` on `362311c7`, and `upkeep.txt` on a later build, once each on two or three cores. These did not pass.

| Script | Why |
|---|---|
| `forwarder-restart-parks-for-a-join`, `opening-carries-out-a-withdrawn-cut` | Both demand that a restarted forwarder's opening drops what was stored, which [one commit](one-round-trip.md) gives up. In the first, a critical join parked a basic viewer, and a basic join was parked itself. In the second, an ended cut lowered three viewers for 0.2 s. Their successors are `stored-join-comes-before-a-cut.py --owner-lives` and `stored-cut-that-has-ended-is-undone.py`, in `tools/rechecks`. |
| `burst-collapses-a-lane` | 16 requests were still open after 30 s. It had three cores, and asks for six. |
| `clock-jump-deletes-history` | It no longer sets up, since the history's file now appears a moment after a restart. With 8 s more for that, it passes. |
| Five others | They need Prometheus or 0.5.0, which we did not provide. |

The independent check's five long parts ran together on 29 cores (seed 979958), on a build that also had `unlanded/lanes.patch`. **It did not pass.** All were spoiled for lack of cores, and 951 of 226,857 requests waited too long for a first answer, up to 10 s.
A stopped viewer's two old, admitted requests were also refused when it replayed them after a takeover. The promise ends with the session, but the check demands more. No other rule was broken.
