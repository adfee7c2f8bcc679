# An undated web report raised a viewer, however late it came

**Found by** the project's own records.

**How it showed.** Reports of a fast link that had been held up for 8 s raised a player.

**Cause.** A report without `clock` and `measured_ms` was dated on arrival.

**Fix.** It is dated at the earliest time at which it can have been sent. Over HTTP that is the opening of its connection, or the last response on it. On a socket the agent answers each such report with a ping, and a message that follows a pong was sent after that ping.

Dating a socket's report by the arrival of the one before it was rejected: after a stall, only the first of the burst would look old.

**What stays.** CMCD is still dated on arrival. Its calls come once a segment on an open connection, so with segments of 4 s the same bound would leave every such player unmeasured. Closing idle connections would mend that, and would race with the clients that reuse them. The agent also cannot see a wait before the connection was accepted, a wait in front of a proxy, or the delay of a socket that answers no ping.

**Test.** `UndatedReportsTest`, and a script that holds reports up in a relay.

**Cost.** An undated report on a reused connection counts as a period older. A tune after a silence of 5 s on one is placed without its undated measurement.
