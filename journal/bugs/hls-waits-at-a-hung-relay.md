# An HLS player waited for ever at a relay that hung

**Found by** the `players` tester, a model, with `hls-stands-still-at-hung-relay.py`.

**How it showed.** After SIGSTOP the standby served, but ffmpeg showed none of the next 1,125 pictures.

**Cause.** Only new connections go to the successor. The kernel keeps the old ones alive for the hung process, and ffmpeg has no timeout.

**Fix.** The forwarder names a relay that has served phones and has been silent for 3 s to the one that serves, which kills it. A process is named by its id, its start and the machine's boot, so that no other is hit. Its unit then starts it again, which also gives the site a standby back.

| Other way | Why it lost, on reading |
|---|---|
| Close each connection after its answer | A player is often in the middle of one, and TS always is. |
| Destroy the sockets by netlink | It gives `CAP_NET_ADMIN` to the process that reads strangers' bytes. |
| A watchdog in the relay | It hangs with the rest. |
| The forwarder kills | Its logic reaches the world only through `Platform`. |

With the tester's script, ffmpeg now showed 1,075 of the 1,125.

**Cost.** A relay with `--http` that is started by hand stays dead after such a pause. A forwarder that restarts within those 3 s forgets the hung one.

**Test.** `SiteRelaysTest.aReplacedRelayThatStaysSilentIsNamedToItsSuccessorOnce` and `PhonePortTest.aHungRelayIsEndedButNoOtherProcessWithItsId`. The expected failure had both relays in one JVM, where no fix of this kind can show.
