# A flood from many addresses locks callers out of the API

**Found by** the project's own records, in [the design of the limits](../connection-limits.md). It is open, and we see no fix.

**How it shows.** Strangers share a bounded pool of connections. If more addresses than it holds connect within the time of one handshake, an honest caller's connection is closed before it can show its token. Callers that have shown one are in a pool of their own, and stay.

**Why it has no fix.** Until the token arrives, the caller and the flood differ only in their addresses. Any bounded pool can be turned over, and an unbounded one takes the files that the controller needs for its disk. Favouring addresses that once had a token would fail the operator who comes from a new one, and help a flood behind the same proxy. This is a firewall's job.

**Test.** `ConnectionPoolTest.aCallerOutlastsAFloodFromManyAddresses`, which is expected to fail.
