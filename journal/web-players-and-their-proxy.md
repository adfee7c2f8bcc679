# What standard players really send, and one address for them

## CMCD

The one documented set-up, an event each second, measured only hls.js. Each player's events were logged in Chromium, with a link paced
at about 9,500 kbit/s.

| Player | What it sent |
|---|---|
| hls.js 1.7.5 | `mtp` in every event. While `sta=s` it was a guess (900), and it then climbed through 3,300, 5,000 and 7,000 within a second of playing. |
| dash.js 5.3.0 | Timed events had only `sta` and `ts`. `mtp` came in the event for a response, whose `ts` is the time of the request, up to 1.3 s earlier here. |
| Shaka 5.3.8 | No `mtp` in any event or segment request. |

So each player has a set-up of its own, and Shaka's posts the player's estimate itself.

**Telling a player that nothing was measured.** The first version answered 422. The library that the three players share drops an event
that gets a 4xx, so that looked safe. But dash.js passes it 500 for any failure: its first event, which has no `mtp` yet, came again with
every later one for as long as the test ran. Events that grow old in an outage would have piled up in the same way. The answer is now 200 with
`unmeasured`. For the same reason a CORS header alone cannot end the resending of a batch that is too large, so the limit also rose to 64 KiB.

**An event's age.** Learning each viewer's clock offset from its quickest event was rejected without being built: a stream that is
always 60 s late looks just like a clock that is 60 s slow. The set-ups add the time of sending, so only the player's clock is read. Without it the
agent's clock stands in, and a player with a wrong clock is unmeasured and told so. dash.js dates responses from `performance.timeOrigin`, and not from
`Date.now()`, which the test's slow clock showed.

**A link a little too narrow.** A link of 3,400 under a tier of 4,000 lowered nobody, as 80 to 105% of the tier counts as pacing, and hls.js
avoided starving by choosing a lower track itself. The pace of a stream is that of the track being fetched, so `mtp` is now read beside `br`, and all three players are lowered at 3,400.
Narrowing the band would have walked a paced stream with a varying rate down its ladder. A player that keeps its track is lowered once it starves.

## One address

A proxy finds the owner by asking both agents. Between a takeover and its next question it still sends calls to the old owner, whose
redirect would show an inner address and put the ticket in a URL, so the proxy's header turns that into 503. Direct redirects keep the ticket,
since `curl -L` and browsers drop the header on the way.

The first recipe gave a check 500 ms. On a loaded machine both cold agents missed that, and the proxy had no server. It now gives 2 s, the time after which
a standby replaces a stuck lane.

## Stopping an agent

A new message to ask the standby for a takeover was not needed. The stopping agent ends its pulses and goes on serving, so the path that
failures take hands the sites over. If the standby does not act, the agent still ends after 5 s.

## One lost SYN

With `timeout check` set, HAProxy gives a check only `inter` to connect. That was 200 ms, and a SYN is repeated after 1 s, so with `fall 1` one lost packet closed every session of the site.
These were measured with a firewall rule that dropped SYNs to a made-up agent on loopback, under one waiting call:

| SYNs lost in a row | `inter 200ms fall 1` | `inter 500ms fall 3` |
|---|---|---|
| 1 or 2 | dropped after 0.3 s | kept |
| All | dropped after 0.3 s | dropped after 2.1 s |

So the players of a machine that vanishes wait about 2 s longer. A new owner is still found within 200 ms, and calls that the old one refuses are sent on to it.
Three checks of 1 s replace the one of 2 s, so a cold agent has longer and a paused one keeps its sockets for about 4 s (worked out).

Never closing sessions would leave sockets hanging on a dead machine. Closing them only when the other agent says that it is the owner would be exact, but HAProxy offers that
only from a backup server to an active one, which takes two mirrored backends for each site. Neither was built.
