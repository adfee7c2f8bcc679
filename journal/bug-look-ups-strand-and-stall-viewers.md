# A name server's fault stranded viewers, or stalled them

**Found by** the model tester `clients3`, three times over:

- One failed look-up at a takeover stranded a Java viewer until its session expired (`java-viewer-stranded-by-a-failed-look-up.py`).
- One failed look-up of a standby meant that the viewer never checked in, so behind a NAT it missed the next takeover (`java-viewer-never-checks-in-after-a-failed-look-up.py`).
- A silent name server kept the Java client from hearing a move for 8 s, and the Python example for 18 s (`silent-name-server-stalls-viewers.py`).

**Cause.** A name in a redirect or a notice was looked up once, on the viewer's only thread, and then thrown away. The session had already noted the epoch or the notice's id, so a repeat of the message was no news.
An earlier fix had moved only the periodic look-up to a thread of its own.

**Fix.** The viewer keeps names, and derives its addresses from them. `AddressBook` holds what each name last gave, looks names up on another thread, and changes nothing when that fails. All names are looked up again every 5 s.
A standby's address is thus known before its takeover, which then needs no name server. The Python example has the same design.

Until a redirect's name has an address, nothing is sent to the agent that was left. Its Welcome would otherwise end the move.

**What went wrong on the way.** The first version followed a new address only at the next retry, and `aSleeperFindsAnAgentWhoseNameHasMoved` failed by that pause. A found address now gets its Hello at once.
Taking the epoch only after a look-up had worked was the tester's lead. It would rest on the owner calling again, and would leave the look-up on the viewer's thread.

**Cost.** A viewer looks up each standby's name every 5 s too; the JVM caches an answer for 30 s. The first look-up of the agent's name still blocks the constructor, which reports an unknown host.

**Tests.** Four in `ViewerTest`, from `aRedirectWhoseLookUpFailsIsFollowedOnceTheNameIsKnown` on, and two in `test_viewer.py`. The Python test of a silent name server now expects two look-ups off the main thread, one for each name, where it expected one.
