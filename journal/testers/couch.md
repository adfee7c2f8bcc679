# Finds of the tester "couch" (at 45203f0f)

Run a script from this folder as `iso CORES python3 -B SCRIPT LAUNCHER [--control]`. `clib.py` uses `tools/rig` of /srv/team/w/couch, and `classes/Tv.class` (from `Tv.java`, a thin caller of the shipped `Viewer`). Logs are in `logs/`. Counts of runs are in the table near the end.

## couch-1: an abandoned web call undoes the player's newer, admitted request
- **Harm:** lost data. An admitted session is ended (`left`), or moved back to the old channel, 5 s after the newer tune was answered `admitted`.
- **Promise:** V5 (the newest request wins; one first heard after 30 s is `TOO_OLD`) with W1 (HTTP has UDP's outcomes); B1b, B3a.
- **Takes:** calls without an `id`, as in players.md "With curl", and 7 s of Wi-Fi outage. The player gives up a leave (`--tune`: a tune), closes that connection, and tunes on a new one. TCP's retransmission then delivers the old call. With `--pause --tune` (the only agent paused for 40 s) the 40 s old tune is admitted, and the *newest* is refused as `superseded`. players.md advises own ids only "to survive a lost response".
- **Cause:** `WebProtocolAdapter.translate` dates a request without an id by its arrival (`lastRequestId = max(.., nowUs)`). `HttpCalls` knows the earliest time at which it can have been sent (`idleSinceNanos`), but uses that for reports alone, and a call whose caller has hung up is still carried out (the API has H18 for this). By the code, a socket's tune or leave without an id is dated in the same way.
- **Script:** `late-web-call-undoes-a-newer-one.py` (also `--tune`, `--pause --tune`)

## couch-2: a Java viewer waits for ever, and can never tune or leave again
- **Harm:** hang. On a healthy site and path, `tune()` never completes, nor does any later `tune()` or `leave()`. The client goes on reporting, so its session never expires and keeps its room.
- **Promise:** V13, S1; client.md ("retries ... by itself"; a future waits only "at a cut-off site"), A6.
- **Takes:** the TV asks for a channel while its Wi-Fi is down, the owner dies, and the same viewer makes *one* request in another player before the TV is back. With `--no-takeover` no node fails, and the other player makes 10 requests in 40 s.
- **Cause:** the agent answers `PENDING` with the reason `TOO_OLD` for good (`AgentRequestQueue.verdictOnInherited`, `movedOn`; `RequestDesk.unseen`, `mayHaveForgotten`), assuming that "its viewer is then not waiting for it any more". `ViewerSession.onAnswer` retries it without end, and `Viewer.askNext` sends nothing while it is `busy`. By the code, a relay's `ProxyViewer` would stay `asking` in the same way (not run).
- **Script:** `java-viewer-waits-for-ever.py` (also `--no-takeover`)

## couch-3: a phone's abandoned call takes its stream away at the relay
- **Harm:** lost data. The admitted channel is replaced by one that the phone had given up. Its playlists get 409 "another player has begun to watch" for 15 s, though there is no other player.
- **Promise:** V5, B1b; boxes.md (a stream ends only "if another player changes the viewer's channel").
- **Takes:** an HLS phone, and 7 s of Wi-Fi outage in which it tries a channel on its kept connection and then closes it. A standard player has no id with which to guard itself.
- **Cause:** the same mistake as couch-1 in another program, so it needs its own fix. `Phones.answer` (`HLS_START`, and by the code `TS`) starts any call that arrives, even from a connection that its player has closed, and that has been idle since before the running stream began.
- **Script:** `late-call-takes-a-phones-stream.py`

## couch-4: over IPv6, the Python example does not follow a takeover (minor)
- **Harm:** other. After the takeover none of its reports or requests arrive, so it is never raised again, and its leave is lost and its room kept. The Java client beside it follows.
- **Promise:** V15 (a whole client), V13's takeovers; viewer-protocol.md, Redirect.
- **Takes:** it is started at an IPv6 address, the agents advertise host names, and the owner dies.
- **Cause:** `addresses()` in examples/python/viewer.py looks names up with `AF_INET` only, whatever the socket's family, and `send_to` hides the error.
- **Script:** `python-viewer-on-ipv6-misses-takeover.py`

## couch-5: after a restore, running clients never find the site again, and believe that they still watch
- **Harm:** wrong answer, and a hang. Java and Python clients are never told that their sessions are gone, and go on believing in their old groups. The Java client's `tune()` never completes. A new client at the same address is admitted at once.
- **Promise:** B1b (never lost *silently*), G3, V13, S1.
- **Takes:** a site that has had takeovers; then a restore, with the forwarder's disk lost and the agents restarted. The backup's age does not matter: one made after the last takeover gave the same. It hits the clients that last spoke to the agent that is now the standby. `--open` shows a second form, at the owner: a request that was open during the outage stays pending for ever, and blocks all later ones.
- **Cause:** the site's epoch begins again at 1 (it was 4; see the comment in `OutdatedTables`), though assignment numbers jump ahead. Clients drop every Redirect below the epoch that they know (`ViewerSession.onMessage`, `followedEpoch`; viewer.py `hear`), and a standby answers a Hello with nothing else. For `--open`, `verdictOnInherited` takes the old, higher epoch to mean "we have been replaced", and answers `PENDING`. A relay that has kept running has the same `Viewer` for each box: its box stayed on the slate, with no session, for the 50 s that I waited (`boxes-are-dark-after-epochs-go-back.py`; one run, and its control passed). A lead: let epochs jump with the generation, as versions do.
- **Script:** `clients-are-stuck-after-epochs-go-back.py` (also `--open`). The control keeps the forwarder's disk.

## couch-6: a restart of the site's machine gives a watching box's premium row to another box
- **Harm:** lost data (an admitted viewer's channel is changed, though its box never left), and wrong priority. The premium TV goes on in the basic row, and stays there. In the next shortage it gets the slate, while a standard neighbour and the home's basic box watch.
- **Promise:** B1b, B4a, P2 (a join takes the first *free* row), S1.
- **Takes:** forwarder and relay restart together, and another box of the home changes channel meanwhile. It depends on which box answers the first query sooner. `boxchaos.py --seed 2` probably met it too.
- **Cause:** boxes' notes are not on disk, so the relay starts with "0 streams". `BoxLine.freeScreenFor` waits for the *agent* (`isRecalling`), but not for the boxes' roll call. A row that holds channel 3 counts as free until that box has answered, so the join to a channel that no row holds takes it, being the first.
- **Script:** `restart-gives-a-watching-boxs-row-away.py`

## Runs
| Find | Showed | Control showed |
|---|---|---|
| couch-1 | 4 of 4 (2 plain, `--tune`, `--pause --tune`) | 0 of 1 |
| couch-2 | 3 of 3 (2 plain, `--no-takeover`); each waited 90 s | 0 of 1 |
| couch-3 | 2 of 2 | 0 of 1 |
| couch-4 | 2 of 2 | 0 of 1 |
| couch-5 | 5 of 5 (2 plain, 2 with an open request, 1 with a box) | 0 of 3 |
| couch-6 | 2 of 2 (after 1 and 2 restarts), and in both runs of `rows.py` | 0 of 10 restarts |

Up to five small clusters shared my four cores. All had one controller. One log named `clients-are-stuck...--control` shows the bug: that was my first control, a later backup, which leaves no trigger out. It counts above as a plain run.

## Covered without a find
- `expiry.py`, 3 runs of 6 minutes: 10 Java and Python clients behind a real symmetric NAT with 30 s timers, and the browser page. They were silent for 235, 240 or 290 s, or reached only the standby, while agents, forwarder and controller restarted. No session ended early, and each client agreed with the API at the end.
- `boxchaos.py --seed 2`: 47 rounds, 73 faults and 717 channel changes, with cuts. Every round settled with the right channels and rates. One steady box's row was seen to have left; that fits couch-6, but was not traced. Seed 1's `WRONG` lines are my own wrong threshold for the slate.
- `mon.py`: 56 rounds of real `tbf` and `htb` on egress, flaps and remade interfaces, while monitor, forwarder and agents were killed, paused or wiped.
- `tls.py`: agent and relay, 8 renewals by symlink under open connections (PKCS#1, PKCS#8, EC, CRLF, a combined file), a 307 over HTTPS, and 59 HLS segments. No call failed. An Ed25519 key is refused with `file_refused` ("unreadable or do not belong together"), which is the script's only complaint.
- `p-numbers.py --readd`: a site removed and added again under a running Java client.

## Leads that I had no time for (from reading only)
- Not run at all: SNMP, line probes, HAProxy, the hls page, dash.js, Shaka, a browser over TLS, `mon.py --way in`. The kernel here has no bond, VLAN, `netem`, `cake` or `prio`.
- With its only SNMP interface down, a cut needs a whole walk with one retry for each request, so on a lossy path it may never count.
- Reading a VLAN or macvlan misses a shaper on its parent, with no doubt raised.
- `InterfaceGauge` keeps "the last reading" of an unclear shaper only in memory, so a forwarder's restart should lift it.
- Two players of one viewer that both report each second: the one whose reports always arrive just behind is never located, and so not told of moves (`ViewerMessageHandler.onReport`).
- `LineProbe.complete` dates a train that came before a pause as new.
- couch-2 at a relay: a phone's `ProxyViewer` would stay `asking`, and never leave.
