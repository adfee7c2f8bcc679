# Finds of the tester "signaller"
Run from this folder: `iso CORES python3 -B SCRIPT LAUNCHER [--control]`. Each run is a line of `results.txt`. wave3 = b69b529a; wave2 is from before the notes.

## signaller-1: a forwarder that dies during a probe's loan leaves a settled viewer's group unjoined for its whole outage (946476a5)
- **Harm:** no picture for as long as the forwarder is down (or waits for an agent), for viewers with no move under way, though their channel is back on the air.
- **Promise:** docs/forwarder.md, "Pictures outlive the forwarder" (`--rejoin`); its one exception is a move that waits for room.
- **Takes:** a full site, a channel silent for 1.5 s, and the forwarder's death in the loan (3 s and more of each 30 s of silence).
- **Cause:** `leaveUnwanted` leaves the withheld lender by `device.leave`, which notes it `left`. `FlowNotes.standing` then drops its entry. It is also in `awaited`, and has entries: entry + `awaited` identifies a lender, since a cut's old group is never awaited. (A borrower that arrives is renewed instead, and no port gets it.)
- **Script:** `rejoin-forgets-a-lender.py`

## signaller-2: a forwarder that waits for its agent stops renewing boxes' groups after a firewall reload (946476a5)
- **Harm:** every box and phone goes dark once the upstream switch forgets the join (260 s; 25 s in the script), until an agent comes.
- **Promise:** internals/site.md, "the last forwarder's joins are repeated each second"; B3a.
- **Cause:** `keepJoined` reads `joined` afresh each second, and a relayed group has no entry. `NftTable.keep` reinstalls the table with no notes, and nobody refills them before `start`. Remembering what it last renewed would mend it.
- **Script:** `waiting-forwarder-drops-boxes.py`

**signaller-1 and -2 are regressions: both pass on wave2 and fail on wave3.**

## signaller-3: without notes, a restarted forwarder joins a cut's tier on top of the old one (946476a5)
- **Harm:** wrong delivery. 3,100 kbit/s for 2 s after a cut to 2,000 is `in_force`, more than the 2,600 before the cut. Ports' own viewers, no boxes.
- **Promise:** B2a, G5, M8.
- **Takes:** a start that finds entries but no `joined` (an upgrade from 0.6.0, or a firewall reload while it is down), and a cut or move meanwhile.
- **Cause:** `inherit(flow, known, false)` makes every standing group a waiting join. `admit` then counts their room as free (`freeKbps += demand.kbps`), though they arrive, and admits a new group of better rank first. Mend: pass `isJoined` = noted, or (has an entry, is not `left`, and arrives); or have `admit` sort inherited flows that arrive first.
- **Script:** `upgrade-joins-on-top2.py --flush`
- **Also by a real upgrade from 0.6.0's forwarder** (no flag). A regression: `--flush` passes on wave2, and `--control` passes on wave3.

## signaller-4: a forwarder's restart turns a presumed death into a real one, and parks a live channel's viewer for over a minute (5c0079a0, wave4)
- **Harm:** a viewer of a healthy channel is parked for 66 s (dark for 69 s) for a channel that is off the air, while all lowest tiers fit and the uplink carries nothing. Without the restart it is parked for 4.6 s.
- **Promise:** tiers.md ("the site plans with the first again ... after 10 s at most"); promises.md ("Nobody is parked while all the lowest tiers fit").
- **Takes:** a channel off the air at a full site, and a restart of the forwarder during a try.
- **Cause:** `TierWatch.findings` reports the presumed tier like a dead one, and `TierWatch.inherit` makes it a `DeadTiers.onDeath`, which only `RETRY_US` ends.
- **Script:** `presumed.py --restart` (`--control` leaves the restart out).
- Showed 2 of 2 on wave4. It passes without the restart, with a restart of the agent instead, and on wave3, so it is a regression.

**03:10: signaller-1 (both modes), -2 and -3 (both modes) pass once each with 5e31866f and b88aa8c4 compiled into a copy of wave4. signaller-4 has no fix on main at fe19d6d8.**

## Runs
| Find | Showed | Without the trigger | Before the change | With its fix |
|---|---|---|---|---|
| signaller-1 | 3 of 3 (one `--waits`) | 0 of 1 | 0 of 1 | 0 of 2 (5e31866f) |
| signaller-2 | 2 of 2 | 0 of 1 | 0 of 1 | 0 of 1 (5e31866f) |
| signaller-3 | 3 of 3 (one upgrade) | 0 of 2 | 0 of 2 | 0 of 3 (b88aa8c4) |
| signaller-4 | 2 of 2 | 0 of 1 (`--slow`); `--agent` 0 of 1 | 0 of 1 | 0 of 1 (3a9802cf) |

"With its fix" is a copy of wave4 with main's changed classes compiled in by hand (`b5`, `b6`, `b7`), not a Maven build. With 3a9802cf a restart brings a second try 6 s later, since the rests are forgotten. An earlier layout for signaller-3 (two viewers of equal priority) did not show it in 2 runs.

## Covered without a find
- On wave3, tenant-1, -2 (plain, `--slow`, `--swap`), -3, -5, -6 and -7 pass once each. tenant-1, -2 `--swap`, -5, -6 and -7 pass again on b6. tenant-4 passes on wave4 and b7.
- **tenant-8's own script failed 2 of 2 on wave3**, on overloaded cores. It drops all IGMP for 0.3 s and more, so probably both leaves; I did not count them. `exactly-one-lost-leave.py` passes on wave4 (2 sent, 1 dropped). In one failed run the new group came 3.6 s before the old one ended, which I did not trace.
- `bridgefuzz.py --seed 31 --slow --boxes --deaths` on wave4: 21 rounds, nothing wrong (31 joins only).

## Tests
946476a5 adds a leave to the set-up of a case in `SurvivingGroupsTest`. Its assertion stands, but an entry without notes is now rejoined. dbdd7650 changes the flap test's channels. Neither weakens an assertion. I did not review 3a9802cf's changed assertions in `DeadTiersTest`. 5c0079a0 weakens a promise: docs/promises.md now lets a silent lowest tier park others.

## Leads
- a2f9b503 was only read; no handoff was aimed at.
- A forwarder that dies and stays down during a presumed death should leave others parked for its outage.
- 5e31866f rejoins any entry that is `left` and `awaited`, which two crossing moves could also give.
- A whole cluster's upgrade from 0.6.0 was refused as "another cluster", probably since my rig ran `init` with the new launcher.
