# Finds of "ordeal" (core; commit 45203f0f)

Run a script as `iso CORES env TMPDIR=/dev/shm python3 SCRIPT LAUNCHER [--control]`. They use `wit.py` and `rig.py` in this folder.

## ordeal-1 A takeover ends a session 85 s after the owner answered its player's call
- **Harm:** lost data (an admitted viewer is left in no group).
- **Promise:** promise 3; `never_dropped`, "A session ends only by a leave, a stop or 260 s of silence"; players.md, any call shows life. It is a sibling of the known issue about "the only agent", but this site has a standby, and the count comes from a brief and not from the note.
- **Takes:** a viewer that does not check in with the standby (a web player), and has long been silent, speaks just while its owner cannot reach the forwarder. It then stays quiet, as it may for 260 s.
- **Cause:** the brief that would end the silence goes through the forwarder, and is lost. `Sessions.resumeSilence` carries on from the standby's last brief if that is under 15 s old (`BRIEF_LASTS_MS`), though the old owner may have served viewers since. `SilenceWatch.cannotFindUs` only stops the count while that agent is away.
- **Script:** `heard-viewer-expires-beside-standby.py` (5.5 minutes; `--together` kills forwarder and owner in place of the cut).

## ordeal-2 Joins that reach a new owner before its opening pass a line's limit of 64 screens
- **Harm:** wrong answer (minor): ADMITTED in place of `LINE_FULL`, and the line keeps 84 screens.
- **Promise:** damping.md, "A line may have 64 screens, and a port with a rate 1,024" (D11). It is stress-6 of 0.6.0 by another way.
- **Takes:** the owner and the forwarder die together beside a standby, and the forwarder restarts, while refused screens ask again.
- **Cause:** `RequestDesk.onNew` alone calls `PortLines.makeRoomFor`. An agent's lines are empty until its first survey or `onCaughtUp`, so the request passes, waits for the opening, and `AgentRequestQueue.dispose` does not look again.
- **Script:** `full-line-overfills-at-takeover.py` (control: no fault).

## ordeal-3 (the worst) After the owner and the forwarder die together, the standby tells admitted players that they have no session, or their former channel
- **Harm:** wrong answer (HTTP 200 goes back on an acknowledged assignment), for as long as the forwarder is down.
- **Promise:** promise 1; players.md, "Every answer has ... the present `assignment`, or null without a session", and "503 means that this agent cannot know the answer"; rules.md, a fault "may cost time, but never a right answer".
- **Takes:** one machine's two processes are killed just after some tunes. Disks and controllers are untouched. `/v1/ready` is 200, so the HAProxy example sends every player there.
- **Seen:** player 40 was admitted under number 1084, and is told `null`. Player 39 held channel 2 under 1083, and is told channel 1 under 1044. `null` has no number by which a player could ignore it.
- **Cause:** the forwarder passes joins and channel changes to the standby "unhurried" (`SiteAgents.onSaved`), so the last ones die with it. The standby is granted the site without a forwarder. `ViewerMessageHandler.canAnswer` is true for any `installedVersion > 0`, though the site is not opened, and `AgentLane.isIsolated` is false, since controllers are heard.
- **Script:** `new-owner-answers-from-stale-copy.py` (control: 2 s between the tunes and the fault). Its flags reach the same check by other faults; see the table below.

## ordeal-4 A standby's cut that ends before the takeover is in neither the history nor `why`, which then misexplains the move
- **Harm:** wrong answer. Viewers heard that they were parked. `/v1/events` has no such move and no gap, and `why` says "down to 400 kbit/s: the budget has room for it again".
- **Promise:** history.md, each controller keeps its sites' moves, and "Where no copy is whole ... the API lists `gaps`" (Q1, Q4); on-call.md, `why` shows each move (O1, O2). There is a quorum all along, and the site is never cut off.
- **Takes:** the owner is paused, and the link dips for 0.35 s. A random run had a longer one: 3.7 s of parking, while the forwarder restarted before the opening.
- **Cause (by reading):** a `Fallback` is never stored as a step. The controllers learn of it only through the next opening, which is fitted to the recovered budget, so they log just the net difference from their base.
- **Script:** `history-lacks-standbys-cut.py` (control: the owner runs, and makes the same cut).

## ordeal-5 A request that is installed together with a move down erases its hold-down
- **Harm:** other (minor): viewers are raised after 3 to 5 s into the tier that has just failed.
- **Promise:** damping.md, "After a move down for its link, a viewer is not raised for 12 s" (D4).
- **Takes:** the viewer asks for its own channel while its move down is being stored, and both records go in one install. A random run hit it just after a forwarder's restart. The script holds the receipts up for 0.4 s.
- **Cause (by reading):** `Sessions.follow` calls `place` with the ledger after the whole install. So `LinkFilter.moved` gets the last record's reason, `REQUESTED`, and never `OWN_LINK`.
- **Script:** `request-erases-hold-down.py` (control: no request). It tries up to four times to get both records into one install.

## How often each showed
| Find | Showed | Control passed |
|---|---|---|
| 1 | 2 of 2 with the cut (at 70 s); 1 of 1 with an earlier form of `--together` (at 85 s) | 1 of 1 (the cut) |
| 2 | 2 of 2; not in two tries that killed only the owner | 1 of 1 |
| 3 | 2 of 2 (4 and 1 of 40 players) | 1 of 1 |
| 3 `--blind` (the standby had lost its forwarder, and the owner dies) | 1 of 1 (40 of 40) | 1 of 1 |
| 3 `--old-disk` (a restarted agent answers from an old disk before its opening) | 1 of 1 (40 of 40) | 1 of 1 |
| 3 `--isolated` (a replaced owner answers until it counts as isolated, after 1.5 s) | 1 of 2 (40 of 40); the other run got 503 | 1 of 1 |
| 3 `--paused` | 0 of 1 (307) | not run |
| 4 | 2 of 2, and in two random runs | 1 of 1 |
| 5 | 3 of 5 with this trigger, and in one random run. The two misses were before the script checked that its trigger had fired. | 2 of 2 |

## Covered without a find
Seven random runs (`check/drive.py` and `judge.py`, and my `check/mix.py`; records in `r1`, `r2`, `r4`, `r5` and `m1` to `m3`): 38,414 requests, 370,341 reports, 4,764 budget calls, 2,868 override calls and 170 faults. I discarded `r3`, whose harness was starved. It also ran late at times in `r4`, `m1` and `m3`.
- New faults: owner and forwarder together (kept, old and empty disks; two and three agents), restarts inside a cut-off, bursts of channel changes timed to faults, old and empty controller disks beside partitions and pledges while links change, and all controllers restarting.
- New workloads (`mix.py`): mixed codecs, `max_groups` 3, changes of device, paced and lossy viewers, stops, disabled tiers and channels' rules.
- No rule on budgets, retries, handoffs, stops, playable tiers or reading back declarations and settings broke. No node logged an exception.
- Rated ports went over their rate in 19 admissions or raises and one move down. In the records that I looked at, lowest-tier joins or moves in the same record explain it, which is allowed.

## Leads
- `r4`, 77 to 88 s: at a cut-off site whose owner had died with its forwarder, joins made up to 9 s later stayed `PENDING` until the site returned. internals/site.md allows that, but promises.md and standby.md say that they are refused.
- `r2`, site 3, 25.4 and 56.6 s: raises took a rated port to 99% of its rate, where damping.md says 95% (`LineRate.declared`, `besideRaiseKbps`).
- `r4`, 129.9 s: a stale, unconfirmed `GET /v1/viewers` paired the delivered number with the undelivered place. Its other complaints (late overrides and raises, a slow relief) fall where the harness was late, and are not traced.
- `r2`, site 27: a raise came 1.4 s into a hold of 2 s, amid faults. `m3`, 199 s: one move near the end was missing from one controller's history. Neither is traced.
- By reading: the Python example never sets `waiting`, so a blind standby never stands in for it. A standby drops a brief's hold-downs if its table is behind (`ViewerBriefs.take`). A request that reaches a new owner before its table is judged by its own ticket, not the governing one.
- Not tried: bursts of thousands, five controllers, hung disks, bridges, wrong clocks.
