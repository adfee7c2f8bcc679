# A flood from many addresses locked callers out of the API

**Found by** the project's own records, in [the design of the limits](../connection-limits.md).

**How it showed.** If more addresses than the strangers' pool holds connected within the time of one handshake, an honest caller's connection was closed before it could show its token. Every command opens a new connection, so the operator could not cut.

**Cause.** Each new connection counted as a stranger's, even from the operator's own machine.

**Fix.** A controller remembers the addresses that have shown a token, and their new connections wait in a pool of their own. The addresses are bounded by token, so a leaked one displaces only its own.

**A wrong guess.** This was once rejected, because it fails an operator at a new address and helps a flood behind the same proxy. But the first is no worse off than before, and the second is one address, whose connections displace only each other.

**Why the rest has no fix.** Until its handshake is over, a caller at an unknown address sends nothing that a flood cannot send. A server with bounded memory must drop some of them, and cannot choose by anything but luck. An unbounded pool would take the files that the controller needs for its disk. A restart forgets the addresses, and pollers and Prometheus are known again with their first call that gets through.

**Test.** `ApiConnectionsTest`. At a real controller, a known caller's new connection was closed by 1,300 idle ones from as many loopback addresses, and is now answered.

**Cost.** A controller may hold 1,000 more connections. Each call with a token, a cut too, takes two more short locks.
