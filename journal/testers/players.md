# Finds of the tester "players" (at 0056c255)

Run a script as `iso CORES python3 -B SCRIPT LAUNCHER [--control]` from this folder. `plib.py` uses `tools/rig` of /srv/team/w/players. Each takes 1 to 3 minutes. Logs are in `logs/`, and the counts of runs are in the table at the end.

## players-1: a paused relay ends the sessions of boxes that still watch (seen once, NOT repeated)
- **Harm:** lost data (admitted sessions). Premium boxes end on the slate, and waiting basic viewers take their room.
- **Promise:** B3a, S1, P4 (a session ends after 65 s of *unanswered queries*; none was sent).
- **Takes:** both relays paused for 70 s, and the same one serving afterwards. It showed in the only run of five in which that was so. In the other four the second relay took over on waking, and nothing was lost, so **exit 0 proves no fix**. Try `--alone` (one relay), which should remove that race; I added it after my deadline, and have not run it.
- **Cause:** `LineMembership.endsMs` runs on in the relay's own pause. On waking, `BoxLine.tend` ends every membership, and its general query allows 2 s, while `ProxyViewer` leaves after `LINGER_MS` (1 s). `StallGuard` does not extend memberships. `Phone.isSilent` counts the relay's pause in the same way (15 s; not run).
- **Script:** `paused-relay-drops-watching-boxes.py`

## players-2: an HLS phone whose link slows is taken for gone while it reads, again and again
- **Harm:** lost session, and oscillation. Its connection is cut in mid-segment; it joins again unmeasured on the top tier, and the cycle repeats every 28 s. (At a full site or with an expired ticket it could not come back; not run.)
- **Promise:** B3a; boxes.md, "its session ends 15 s after the player has gone".
- **Takes:** no fault. ffmpeg on the relay's HLS at 8,000 kbit/s, and the link falls to 700, which carries the lowest tier (400).
- **Cause:** `HlsOutlet.isRead` is true only for waiting playlist calls, so a segment that is still being written is no sign of life (`Phone.tend`, `isSilent`, `hasGone`). The new `Phone` has a new `TcpGauge`, so the rejoin is a guess.
- **Script:** `slow-hls-phone-loses-its-session.py`

## players-3: a refused channel change at a cut-off site ends the session later, while it plays
- **Harm:** lost session. A phone whose ticket has expired meanwhile cannot return; a box at a full site loses its room if another viewer asks in the 30 ms between (`--box` asks every 2 ms). Otherwise it rejoins at once.
- **Promise:** B3a, B5b, G9 (a refusal has no effect).
- **Takes:** a cut-off. The box or phone tries another channel for over 10 s, is refused, and goes back to its own, which plays. When the site returns, however much later, the session ends as "it left".
- **Cause:** `ProxyViewer.tend` sends a leave after `KEEP_LAST_MS`, even for `CUT_OFF`. The agent keeps a leave waiting (`AgentRequestQueue.dispose`), and the relay, being `asking`, never supersedes it, but plays `held` again. By the code, switching a box off and on during a cut-off does the same.
- **Script:** `refused-zap-at-cut-off-site-ends-session.py`

## players-4: a phone takes the channel back from another player, and then ends its session
- **Harm:** lost data (the TV's admitted tune is undone at once, and its session is ended when the phone closes).
- **Promise:** boxes.md, "The stream ends at once if another player changes the viewer's channel"; V5.
- **Takes:** no fault. The phone on channel 1 tries 2, is refused, and goes back. The viewer's TV then tunes 2.
- **Cause:** `ProxyViewer.asked` keeps the refused channel, so `onAssignment` takes the TV's move for its own, and does not set `replaced`.
- **Script:** `phone-takes-channel-back-from-other-player.py`

## players-5: a crash of the machine forgets phones' requests of the last 0.5 s
- **Harm:** wrong answer. A phone that had just changed channel gets 409 "another player has begun to watch" for each playlist. Its session, and that of a phone that had just joined, keep their room after the phones have gone (still so after 35 s).
- **Promise:** boxes.md, "their sessions go on, and end on time, after a restart of the machine"; S1.
- **Takes:** forwarder and relay killed together within 0.5 s of a phone's admission. The script aims at that window.
- **Cause:** `SiteRelays.onBeat` saves only `lasting_notes`, which come every fifth beat. `RelayNode.noteNow` (`more_notes`) reaches memory alone, and the request does not wait for the file.
- **Script:** `crash-forgets-a-phones-last-request.py`

## players-6: CMCD events are dated by the agent's own wall clock
- **Harm:** wrong answer. With that clock 20 s behind, events 20 s old raise a player from 2,000 to 7,800, and fresh events of a starved player are thrown away, so it is never lowered.
- **Promise:** B5a, G1 (wrong clocks), W11. players.md asks for `&sent=` only if the *player's* clock may be wrong. The shipped set-ups always send it, so they are spared.
- **Takes:** one wrong clock, the agent's. Controller and players are right.
- **Cause:** `HttpCalls.cmcd` uses `System.currentTimeMillis()`, not the controllers' time (`SiteClock.wallMs`) as tickets do.
- **Script:** `cmcd-dated-by-agents-wrong-clock.py`

## players-7: the hls example stays frozen on its top tier when its link falls far
- **Harm:** wrong answer. 150 s after a fall to 1,000 kbit/s it still holds 7,800, though the tier of 500 fits twice, and the picture has stood still for 120 s.
- **Promise:** D2 (down after 3-4 s, outages within 24 s), W12, B9.
- **Takes:** no fault. Live HLS with segments of 6 s, in Chromium.
- **Cause:** `AssignedHls.measure` reports only a segment that has *finished*, and hls.js is pinned to its level. No segment ever finished in these runs (hls.js seems to abort each one; not traced), so every report is empty. Even a finished one would take 44 s. It should measure the load in progress.
- **Script:** `hls-page-is-not-lowered.py`

## players-8: a ticket renewed during a cut-off is forgotten with the owner, and its viewer is shut out for good
- **Harm:** wrong answer. An admitted viewer gets 401 for every call, also after the site is back. It believes in 7,800 while the site has moved it to 2,000.
- **Promise:** V10, V11, security.md (the governing ticket may watch on after it has ended), G3, G21.
- **Takes:** a cut-off in which the viewer shows a renewed ticket and that ticket expires, and then the owner's death. A live standby does not help (`--standby`).
- **Cause:** the governing term reaches the next agent only through the ledger, and `PriorityKeeper.advance` cannot run while cut off. Neither the forwarder's note nor the brief makes it govern, so `Entitlement.honours` falls back on `session.isRecorded`, which is the first ticket.
- **Script:** `renewal-in-a-cut-off-is-forgotten.py`

## players-9: the example pages lose their site when the ticket is renewed after a takeover
- **Harm:** other. The picture stops, and the page dials only the dead agent, while the site keeps its session.
- **Promise:** W12; players.md ("Another hello renews the ticket", and the example "does all this").
- **Takes:** the owner's death, and then a new ticket in the form.
- **Cause:** `TiercastViewer` has no way to renew, so both `page.js` close it and start at the form's address, with no standby. Shown on examples/hls.
- **Script:** `page-loses-site-at-renewal.py`

## Runs
| Find | Showed | Control showed |
|---|---|---|
| players-1 | 1 of 5; not repeated | 0 of 2 |
| players-2 | 2 of 2 | 0 of 1 |
| players-3 | 3 of 3 (2 lost the place; 1 rejoined after 29 ms) | 0 of 1 |
| players-4, -5, -6, -9 | 2 of 2 each | 0 of 1 each |
| players-7 | 2 of 2 | 0 of 1 (a fall to 3,000, followed after 17 s) |
| players-8 | 2 of 2 (one with a standby) | 0 of 1 |

Up to five small clusters shared my three cores. All had one controller.

## Covered without a find
- `chaos.py`: 33 rounds, 67 faults, 4,939 answers. Java and Python clients behind a stateful firewall (no address translation), Chromium directly and through the HAProxy example, and HTTP through HAProxy; four viewers had expired tickets. Faults: kills, SIGTERM, pauses, cut-offs, a wiped forwarder, 8 steps of the agent's clock and 2 of the Java client's, lost links and new addresses. Each answer was checked against the assignments heard, and each client against the API after each round.
- `relaychaos.py`: 26 rounds, 40 faults of relays, forwarder and agents. Ten phones (TS and HLS; valid, renewed, expired and retired tickets), and three boxes with 22 moves or swaps of ports, 19 changes of priority and 12 of channel. Checked after each round: place, priority, bytes flowing, and that departed phones had left.
- `snmp-mixed.py`: two real snmpd with SNMPv3, 4 restarts, 4 cuts, and a removed and renumbered interface.
- `takeover-forgets-that-phones-have-copies.py` (3 takeovers) and `box-keeps-old-priority.py` (3 cases) both pass.

## Leads that I had no time for (from reading only)
- TLS for players and phones was not run at all. Nor were IPv6, names in DNS, dash.js, Shaka, or the monitor's `--interface`.
- `Phones.newHls` numbers segments by the monotonic clock, so a real reboot should take the media sequence backwards.
- A relay that resumes from old notes asks for an absent phone's channel (`held == wanted` skips `isPresent`), though its session may have ended.
- A `Phone` with no stream never handles `isShutOut`, so under a retired key it may retry its leave for ever, and keep one of the 1,000 places.
- A relay's `recall` ends, with key 0, any session of a viewer that has a box's row, even another player's.
- An agent that restarts in a cut-off with a clock ahead answers 401 to valid tickets, at which the browser example closes for good.
- The Python example never tries "the agents that you knew before" after three unanswered check-ins.
- With a single SNMP interface, or all of them down, a cut waits for a whole walk even with dense rows (`SnmpGauge.confirm`).
