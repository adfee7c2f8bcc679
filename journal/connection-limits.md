# Callers who hoard connections or stall

**Problem.** 1,010 idle connections without a token stopped the API from accepting, and 64 stalled bodies held all the places
for budgets. So did 250 callers without a token who never read their answers, by holding all the API's threads. Reading found
more of the kind: one address could use up the rate of `/healthz` for everyone; and the agent's web port (50,000, then
refusing) and the TLS ports (no bound, 5 s each) could use up the process's files, which its disk and its own dials need.

Options, weighed on paper:

- *A higher limit or a shorter timeout* only changes the number that a flood needs.
- *A limit per address* refuses the operator who shares a proxy or a machine with the flood.
- *Evicting* (chosen): a new connection always gets in, and the oldest of whoever holds most goes. Strangers and callers who
  have proved themselves are in separate pools. In one pool, a token that held 999 would leave newcomers evicting each other.
- *Reading bodies without blocking* would mend the bodies but not the unread answers, and would put a thread hand-over on the
  path of a cut. Instead the pool may grow to a thread per connection, and a body is read before its call takes a place.
  Evicting a connection frees its thread.

Measured on three real controllers on loopback, once each, on a heavily loaded machine. In 0.1, the idle and the deaf callers
made `/healthz` and a budget time out at 4 s, and the stalled bodies got the budget a 429. Now a budget is answered in 6 ms beside
3,000 idle connections, 28 ms beside 1,200 stalled bodies and 5 ms beside 250 deaf callers. A dry-run budget's median over TLS
did not change: 1.8 and 2.0 ms before, 1.7 and 1.6 ms after (2,000 calls a run).

What remains: a flood from more addresses than the pool holds, fast enough to turn the pool over within one handshake. It
now [reaches only callers at new addresses](bugs/flood-locks-out-api-callers.md).
