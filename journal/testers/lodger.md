# Finds of the tester "lodger" (at 1416b2b5, unless a later commit is named)

Run a script from this folder as `iso CORES python3 -B SCRIPT LAUNCHER [--control]`. `plib.py` and `clib.py` use `tools/rig` of /srv/team/w/lodger. Logs are in `logs/`, and every run is a line of `results.txt`.

## lodger-1: a relay's unanswered leave ends a session that plays again (players-3, by another fault)
- **Harm:** lost session. A box at a full site loses its room if another viewer asks in the gap (262 ms in one run; the script asks every 2 ms). A phone whose ticket has expired meanwhile is shut out. Otherwise the device rejoins at once.
- **Promise:** B3a, A1 (pictures outlive an agent), S1.
- **Takes:** the only agent is down. A box is switched off for 5 s (a phone is away for 20 s), comes back to its channel, and plays for 15 s or any time more. When an agent returns, the session ends as "it left".
- **Cause:** f777db2b covers only leaves that an agent *refuses*. With no agent, `ProxyViewer` stays `asking`, plays `held` again, and cannot withdraw the leave. The new agent says `AGENT_CHANGED`, and `ViewerSession.onAnswer` then makes a **new** leave by itself (`wantedChannel` is still 0), without asking whether it is still due. `onRequest` holds only tunes (`asked != 0`), so `isStillDue` is never consulted. Settling a tentative leave at `AGENT_CHANGED` would hand the choice back to the relay.
- **Showed:** 4 of 4 (box 2, of which one, premium against a basic rival, rejoined; `--phone` 2). Controls 0 of 2. `--phone --pause` and `--cut` passed once each.
- **Script:** `stale-leave-ends-a-playing-session.py` (also `--phone`)

## lodger-2: a leave that is sent just before hanging up is now dropped (minor; new with 827c0dfd)
- **Harm:** other. The session keeps its room for 260 s. The player has read no answer, so nothing confirmed is lost.
- **Promise:** S5. The released players.md asks for no id and no wait. Today's players.md mentions the drop, but the CHANGELOG does not.
- **Takes:** no fault. A player that exits posts `/v1/leave` on a new connection and closes it, with no newer request anywhere.
- **Cause:** `HttpExchange` waits 1 ms and drops any undated wish whose caller has gone. It is meant for calls that waited in a paused agent's backlog, but also hits an agent that has not stalled.
- **Showed:** 30 of 30 leaves in 3 runs (two in `web.py`). Control 0 of 10; /srv/team/start 0 of 10.
- **Script:** `leave-before-hanging-up-is-dropped.py`

## lodger-3: a forwarder on an empty disk lets the site's joins lapse, and erases those for `--rejoin`
- **Harm:** other (the whole site loses its pictures; they would have lasted had the forwarder stayed down, or kept its disk).
- **Promise:** M10 and A1; the CHANGELOG's "pictures on a bridge, relayed ones too, outlast a forwarder that stays down"; `MulticastPlane.deliver` ("so that pictures outlive a lost disk").
- **Takes:** two faults. The forwarder starts on an empty disk, and no agent reaches it for the switch's 260 s. The script sets its own upstream switch to 20 s.
- **Cause:** without a table the plane is not started, so no query is answered, and the timer does not run while the unit is active. By the code that hits plain lines too (not run). Besides, `NftTable.takeOver` does not carry the new set `joined` over, so once that forwarder stops, `--rejoin` repeats 0 relayed joins, though they still arrive (also seen with the default 260 s in `rejoin.py`).
- **Showed:** 2 of 2, and once in `rejoin.py`. Control 0 of 1.
- **Script:** `empty-disk-forgets-relayed-joins.py`
- **At 699923c0** it still shows, against 884f5d9b's own words in internals/site.md ("An old or empty disk ... the groups that still arrive are kept joined").

## lodger-4: a relay that wakes carries out a phone's abandoned call, and undoes the TV's newer tune (at 699923c0; the rest of couch-3)
- **Harm:** lost data. The TV, admitted to 3, is moved to 2, and 15 s later its session is ended as "it left", while it still reports.
- **Promise:** V5, B1b, B3a; boxes.md (a session ends "unless another player has asked for a channel since").
- **Takes:** the only relay is paused for about 10 s. The phone tries a channel on a new connection, gives up after 2 s and closes. Its viewer turns to a TV.
- **Cause:** a5f2bde5 dates a call from `idleSinceNanos`, which for a connection that waited in the kernel's backlog is its *accept*, after the pause. So `Phone.takeChoice` finds it fresh, `want` clears `movedTo`, and `isPresent` holds for 300 ms though the caller has closed. The agent's door drops such a call; the relay does not. `StallGuard` knows of the pause, so a choice that comes just after one could be sent `askAgain`.
- **Script:** `paused-relay-takes-an-abandoned-call.py` (also `--ts`); counts are below.
- **Showed:** 3 of 5 (HLS 2 of 3, TS 1 of 2), so it is a race, and **one exit 0 proves no fix**. One of the two others hit my time limit under load, with no move seen. Control 0 of 1.

## Updates at 699923c0
- lodger-1 still shows (`--phone`; 5 of 5 in all).
- lodger-3 still shows (3 of 3 in all; controls 0 of 2). `SurvivingGroups.keepJoined` takes its flows from `allTiers`, which by the code an empty disk lacks. The meter's own flows would do.
- lodger-2 was not rerun; its code is unchanged.

## Reruns of the scripts that first showed the bugs (once each; all exit 0)
| Commit | Script |
|---|---|
| 1416b2b5 | players-1 (`--alone`), -2, -3 (also `--box`), -4, -5, -7, -9 |
| 1416b2b5 | couch-1 (plain, `--tune`, `--pause --tune`), couch-2 (plain, `--no-takeover`), couch-4 |
| 699923c0 | couch-3, couch-6 (10 restarts), players-5 again |

In `--pause --tune` the newest tune was refused as `cut_off`, and the old one had no effect. I did not run `--alone` on the old code. players-6, players-8 and couch-5 were not rerun: no commit that I read claims them.

## Tests that these commits change or delete (by reading)
- As strict: `RelayRig`, `ScriptedAgent`, `fakes.js`, `SimulatedBrowser`, `LateWebCallsTest` (format only). Stricter: `hls-page-loses-site-after-takeover.py`, and `SiteRelaysTest.aSilentRelayIsReplacedAndThenStandsBy` (finer steps). The other test changes in my part only add.
- **A little looser:** `WebPlayerRig.send` (94b13caf) follows the door's 307 to itself, without limit, so its tests no longer notice a needless one.
- `SimulatedWebPort` freezes the connections' clock, so no simulation reaches the new check.
- Seven deleted scripts of journal/unlanded/players: each fix adds or extends a test.
- Not judged, being outside my part: `OwnerSuccessionTest` in 2ec7fde4, which now gives a newcomer's refusal 2 + 6 s.

## Covered without a find
- `web.py`: late tunes 5 and 45 s after a leave, late tune and leave on sockets, a cut handshake, a pooled connection, a burst of 20, and 300 plain tunes without a needless 307. (Its first run's failure was my harness.)
- `hung-disk-shuts-phones-out.py`, 2 runs: with fsync hanging, phones' requests go through after 6-7 s.
- `rejoin.py`: right joins when plain, after a restart, a cut, `nft flush ruleset`, and a restart without an agent. (Its 224.0.0.106 is not a tier's group.)
- `restart-with-agent.py`: couch-6 with the agent restarted too, 6 times.
- `paused-ffmpeg.py`: HLS resumes after a 21 s pause; the relay's 307 has its CORS header.

The machine's load was 50 to 67, and up to seven small clusters shared my three cores. All had one controller.

## Leads that I had no time for
- No chaos run with a checker (`relaychaos.py`, `boxchaos.py`) on the new code. No TLS, VLC, Kodi or hls.js against the relay's new 307.
- 14a7caa0's web changes (150 ms delay, 503 on an old copy) and the 409 for `agent_changed` were only read.
- A phone's request needs up to two writes of `phones` within 10 s. With syncs of 3-4 s, slow but not hung, each retry may time out while boxes are served.
- A leave that is already under way when a cut-off begins should do as lodger-1 (one try, `--cut`, passed).
- `ProxyViewer.onSettled` clears `movedTo` on a late `ADMITTED`, even if another player's move came in between.
- The hls example reports 0 kbit/s when its origin stalls in mid-segment.
