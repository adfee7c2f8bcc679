# A name server's fault stranded viewers, or stalled them

**Found by** the model tester `clients3`, three times over:

- One failed look-up at a takeover stranded a Java viewer until its session expired (`java-viewer-stranded-by-a-failed-look-up.py`).
- One failed look-up of a standby meant that the viewer never checked in, so behind a NAT it missed the next takeover (`java-viewer-never-checks-in-after-a-failed-look-up.py`).
- A silent name server kept the Java client from hearing a move for 8 s, and the Python example for 18 s (`silent-name-server-stalls-viewers.py`).

**Cause.** A name in a redirect or a notice was looked up once, on the viewer's only thread, and then thrown away. The session had already noted the epoch or the notice's id, so a repeat of the message was no news.
An earlier fix had moved only the periodic look-up to a thread of its own.

**Fix.** The viewer keeps names, and derives its addresses from them. `FoundNames` holds what each name last gave, looks names up on another thread, and changes nothing when that fails. All names are looked up again every 5 s.
A standby's address is thus known before its takeover, which then needs no name server. The Python example has the same design.

While a redirect's name has no address, nothing is sent to the agent that was left for 2 s. Its Welcome would otherwise end the move.

**What went wrong on the way.** The first version followed a new address only at the next retry, and `aSleeperFindsAnAgentWhoseNameHasMoved` failed by that pause. A found address now gets its Hello at once.
Taking the epoch only after a look-up had worked was the tester's lead. It would rest on the owner calling again, and would leave the look-up on the viewer's thread.

**Two regressions,** which the model tester `player-fixes3` found. The first fix stayed silent for as long as the name was unknown, so a viewer never found its old agent again when that got the site back (`unknown-redirect-mutes-a-viewer.py`). The silence is now bounded, and a Welcome after it calls the move off.
And the Python example took the answers of the standbys that it had already found for all, and left a new one out for 22 s (`python-viewer-skips-a-new-standby.py`). It now checks in whenever its standbys have changed. Each has a test of its own.

**Cost.** A viewer looks up each standby's name every 5 s too; the JVM caches an answer for 30 s. The first look-up of the agent's name still blocks the constructor, which reports an unknown host.

**Tests.** Four in `ViewerTest`, from `aRedirectWhoseLookUpFailsIsFollowedOnceTheNameIsKnown` on, and two in `test_viewer.py`. The Python test of a silent name server now expects two look-ups off the main thread, one for each name, where it expected one.
