# Undated web reports 4 s apart never counted

**Found by** the model tester `player-fixes`. It was worse than 0.4.0, and came with [the bound on an undated report's age](late-web-report-raises.md).

**How it showed.** A player that reported every 4 s stayed on 7,800 kbit/s with a link of 2,500, and every answer was 200.

**Cause.** A report was dated from the last thing that the agent had sent on its connection, which was the answer to the report before it.

**Fix.** The bound stays, and the agent keeps it tight.

- A socket is pinged every second, until it dates a report or checks in. Pongs that the agent drew do not keep an idle socket open.
- While a viewer's undated reports come over 1.5 s apart, every HTTP response to it closes the connection, so the next report is dated from a new one.
  The pace belongs to the viewer, because a call for audio or for the assignment would otherwise leave a connection open for the next report.
- A report that is still too old is answered with `unmeasured`.

Closing a connection once it has idled was rejected: that races with the client that reuses it, and Python's `http.client` then throws.

A new connection's bound now starts where the kernel says that its caller can first have sent, so it covers the handshake's last round trip and a wait in the queue of a paused agent.
With that, CMCD calls could be given the same bound, which they had lacked.

**Tests.** `UndatedReportsTest`, and in `WebReportsTest` `aPlayerThatReportsSeldomAndUndatedIsMeasuredOnAKeptConnection` and `aCmcdCallOnAnIdleConnectionMayBeOldAndItsPlayerIsToldSo`.
The handshake's share is untested, because the test machine has no `netem`.

**Cost.** A player that reports seldom and undated, CMCD by the segment included, opens a connection for each call. An undated socket costs one or two pings a second.
