# Callers who hoard connections or stall

**Problem.** 1,010 idle connections without a token stopped the API from accepting, and 64 stalled bodies held all the places
for budgets. The same kind was in three more places, found by reading: callers who never read their answers could hold all
the API's threads; one address could use up the rate of `/healthz` for everyone; and the agent's web port (50,000, then
refusing) and the TLS ports (no bound, 5 s each) could use up the process's files, which its disk and its own dials need.

Options, weighed on paper:

- *A higher limit or a shorter timeout* only changes the number that a flood needs.
- *A limit per address* refuses the operator who shares a proxy or a machine with the flood.
- *Evicting* (chosen): a new connection always gets in, and the oldest of whoever holds most goes. Strangers and callers who
  have proved themselves are in separate pools. In one pool, a token that held 999 would leave newcomers evicting each other.
- *Reading bodies without blocking* would mend the bodies but not the unread answers, and would put a thread hand-over on the
  path of a cut. Instead the pool may grow to a thread per connection, and a body is read before its call takes a place.
  Evicting a connection frees its thread.

What remains: a flood from more addresses than the pool holds, fast enough to turn the pool over within one handshake. That
is a job for a firewall.
