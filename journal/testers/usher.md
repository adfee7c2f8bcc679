# usher's finds (launcher /srv/team/wave1/bin/tiercast; run as `./r SCRIPT [flags]`, or `iso CORES python3 -B SCRIPT LAUNCHER`)

## usher-1: after a takeover, a late web call without an id still undoes a newer request, if no proxy is in the way
- **Harm:** wrong answer. An admitted session is ended, or put back on its old channel.
- **Promise:** B1b, G10, and CHANGELOG's "A web call that TCP delivers late no longer undoes a newer request".
- **Takes:** a leave or tune without an `id` is held up on a connection to the standby (players are told to repeat failed calls there). The player gives it up and is admitted by the owner. The owner dies, and the call arrives, 4 s late.
- **Cause:** `WebProtocolAdapter.mayBeOvertaken`. 81fa776c asks `mayHaveAskedAnotherAgent` only where `wish.isOfAnyAge()`. The direct branch needs `newestId != 0`, and that is 0 at a new owner. A call that may be older than this agent's tenure should be sent back too. By reading, sockets take the same branch. A forwarder's restart does not show it.
- **Script:** `late-call-after-a-new-opening.py --takeover` (also `--tune`, `--control`).
- **Seen:** 3 of 3 (two leaves, one tune); the control passed.

## usher-2: a player of 0.6.0 behind a proxy loses its leave, and the upgrade steps do not say so
- **Harm:** other (a released client breaks). Another viewer is refused as `budget` while the departed session holds the room, by the docs for 260 s.
- **Promise:** S5. The docs of 0.6.0 say that `POST /v1/leave` "Ends the session", that 202 means "still pending after 1.5 s", and that behind the proxy "A player only has to repeat" a 503.
- **Takes:** plain use. A page posts its leave without an `id` as it closes, through the shipped HAProxy set-up. On 0.6.0 that gives 200, and the next viewer is admitted. Now it gives 202 and does nothing. This is lodger-2 again, behind a proxy. The journal names it as a cost. A player that repeats every 202 with its `id` works.
- **The step:** CHANGELOG.md has it, but only inside a long bullet of "Changed and fixed". "Upgrading from 0.6.0 or 0.5.0 / For programs that call the API" lists the other changes for web players, and has nothing on this, on the 307 to one's own URL, or on the 503 on a socket. It is not in the known issues or docs/promises.md either.
- **Cause:** `HttpExchange.onOvertaken`. **Script:** `closing-page-behind-a-proxy.py`.

## usher-3: at a cut-off site whose forwarder and agent have restarted, HTTP players get neither their assignment nor a refusal
- **Harm:** other (availability; a cost that 3b56b2db chose, and docs/players.md states).
- **Promise:** docs/promises.md, `cut_off`, is unchanged: the site "refuses channel changes as well as joins" and "keeps its assignments through a restart" (B3b, B5c, G20). Its narrow readings and the known issues say nothing of this.
- **Takes:** a cut-off, and restarts of both on an intact disk, even one after the other (8 s apart here, with the agent answering 200 in between). Every join and `/v1/assignment` then gets 503 for the whole cut-off, though the forwarder delivers that very table. A page that reloads cannot learn its group.
- **Cause:** `WebProtocolAdapter.take`, `mayMislead`. A tune needs no table to be refused: 409 `cut_off` without the `assignment` key would be true. By reading, 44115d5b widens it, since the live owner used to clear the forwarder's `reloaded`.
- **Script:** `power-cut-web.py`; the control (only the agent restarts) gives 200 and 409 `cut_off`.
- **Seen:** usher-2 and usher-3 each 2 of 2; their controls passed, and usher-2's script passes on release 0.6.0.

## Second reading (by reading; I ran no unit test)
- **ClocksTest: the edited cases are as strict, but the class has lost coverage.** Each edit keeps its old demand for `takesTicks = false`, and the 3 s case is still an expected failure, with a floor of 7 and a new firm case at 2.7 s. But `Player.takesTicks` defaults to true, so the unedited cases no longer test released clients, whose dating is the very branch that 7770773f rewrote. These are `lateReportsCannotHideBehindASlew`, `...BehindTheAgentsSleep`, `aLateViewersNewReadingsHideNoAge`, `aViewerWhoseReportsStayLateIsStillFollowedDown`, `aViewerOnACongestedPathIsSeldomAskedForAHello` and the cases of sleep. Run them for both kinds. `Player.received` also leaves Ticks out now, so OverloadTest's bounds on replies do not count them.
- **ClockSyncTest:** stricter. An expected failure is now a demand, with the same inputs. It has no case with `not_before_ms`.
- **PlantedBugTest:** as strict. It forges both dates to plant the same bug, and the expectation is unchanged.
- **AgentFailoverTest:** stricter. The same seed and kill must give the very same moves, viewer by viewer, and the settled case allows none. The settling case would also pass with two empty lists, and does not bound the 2.9 s by which the takeover delays its raises.
- **BoxesTest: weaker alone, but excuses nothing.** It passes because `ScriptedAgent` copies the 500 ms rule, and no longer asserts that only one request was made. `refusal = BUDGET` makes a lost session show. The real agent's rule is in RequestsTest, and the real pause passes (below).
- **LateWebCallsTest:** as strict, with 202 for 307 and a new demand that the session is unchanged. It has no direct call after a takeover (usher-1).
- **WebReportsTest:** as strict. It repeats after 202, and the assertion is unchanged. It is an instance of a caller that the change broke (usher-2).
- **StaleWebAnswersTest:** stricter than its expected failure, and checks the recovery. But its new tune only has to lack `assignment: null`, so any error passes, and it accepts usher-3's 503.
- **StandbyIT:** slightly looser, within the docs. The first tune had to be admitted in one call, and may now be pending. The loop has no bound of its own. It excuses no fault.
- **tools/rig/players.py:** follows only a 307 to its own path, as the docs ask. It excuses nothing, but recurses without a limit, and its users can no longer see a needless 307.
- **tools/boxes/jobs.py:** the same outcomes are demanded. It repeats any 307 at the same agent, and any pending answer, without a limit, so it no longer notices an answer that takes over 1.5 s. It excuses no broken promise.

## usher-4: a standby makes a fallback from a table that it hides, so HTTP players stay on a group that is gone
- **Harm:** hole. The forwarder delivers 3,000 kbit/s, and the player holds the dropped 7,800 group and gets 503. 3b56b2db adds that 503; its note says "no fallback is made from such a table".
- **Promise:** B3a, G3 (a viewer is told of its move).
- **Takes:** several faults, and no old disk. The standby misses a record (paused for 45 s; 12 s is too short). The quorum is lost, the forwarder restarts on its own disk, the standby wakes, the owner is paused, and the link shrinks. The player polls and reports at the standby; I did not try `check_in` or sockets.
- **Cause (by reading):** `TableCopy.take` sets `fromDisk` when a reloaded table's version differs from its own, so `restsOnDisk()` is true. But `isTrusted` is true as well (`wasWhole`, no witness missing), so it cuts. `SiteSteward.isDoubted` should be false for a trusted table, or at least once this agent has installed a fallback. Since 44115d5b the owner no longer clears `reloaded` without a quorum, which opens this window.
- **Script:** `stand-in-hides-its-fallback.py`.
- **Seen:** 2 of 2; the control (standby not paused) passed. With the owner killed rather than paused, no fallback is made, as documented, and the standby still answers 503. I ran no build from before 3b56b2db.

## Covered without a find (one run each)
- **Ticks** (`old-clients.py`): Java clients of 0.5.0, 0.6.0 and today, and Python of 0.6.0 and today. They went through a takeover, a paused owner, a forwarder's restart and a restart of all site nodes. A second run had 700 ms each way, a join after 70 s of idling and a forwarder's restart. Every request took effect, all were lowered within 3 s, and raised within 17 s. The first run exited 1 only because my script counted a warning of Netty as an answer.
- **44115d5b** (`fwd.py`): a forwarder's restart under 10 conditions (none, cut-off, each direction alone, no quorum, split controllers, owner cut off, standby paused, empty disk, hung controllers' disks), and 3 with a forwarder of 0.6.0. The same table was delivered within 2.8 s. `cut-after-restart.py`: 6 cuts without a quorum, each after a restart, were fitted within 0.1 s and told. (Its earlier logs say NOT FITTED: that version cut the site off, where no fallback is due. That was my error.)
- A replaced owner at 150 and 220 ms from the controllers, and after a controller's restart, released no old table. At 300 ms the set-up failed, since the cut was not in force within 15 s; that is not traced.
- **Fixers' scripts, all passing** (copies in `re/`): proxy-late, olddisk, v1, short-pause, stale-leave-ends-a-playing-session --pause, restart-gives-a-watching-boxs-row-away, replaced-owner-vouches-for-nothing. In the last, the rig's UDP viewer threw a KeyError on a redirect; its verdict rests on the forwarder's deliveries. I did not rerun the relay folder's other scripts.

## Leads that I had no time for
- ce752eb9 was only read. Its 503 has no test.
- usher-4 with a lone owner: killed between two steps that it had sent, the forwarder has a version that is not `ownVersion`, so the live owner would rest on the disk and still cut.
- usher-1 on a WebSocket.
- `AgentRequestQueue.startAgain` plans a tentative leave anew after an opening without asking `mayBeRegretted`.
- On a bridge at a cut-off site, `carriesLessThan` can now hold a release for ever, where the owner's word used to end the wait.
- Released clients with slewed or sleeping clocks, or over 2 s of delay. No chaos run under load was made.
