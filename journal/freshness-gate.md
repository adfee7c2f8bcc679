# The freshness gate

## The problem

The controllers plan with measurements under 5 s old, but a record can wait any time in a stalled link, a paused agent or
a paused forwarder. It is committed, so it cannot be dropped, and later records build on it.

## What we do

The agent holds back an expired record and all behind it, and sends a *mend*: what each affected viewer really holds. The
leader plans those viewers again, and the agent installs everything in one step, of which the forwarder delivers only the
net effect. Three things in the first design did not survive thinking about pauses and slow paths.

**The check was in the wrong process.** An agent can pass a record and be stopped before it writes to the socket, and a
forwarder can be stopped with the install in its buffer. So an install carries a deadline on the *forwarder's* clock. Each of
the forwarder's frames is read after it was stamped, which gives a lower bound on the offset between the clocks; the agent
keeps the best bound, lets it decay by 0.1% for drift, and so can only set a deadline too early.

**A mend could starve.** The leader was to ignore a mend unless it named the ledger's newest version. A busy site on a
slow path is always a record behind. Now a mend covers the records up to the version that it names, and later ones stand
on their own dates.

**Its answer could expire too**, for ever, on a path slower than the second or so that the link filter leaves. After two
such answers the agent sends a digest with no measurements and asks again. That answer rests on nothing that can expire.
Going blind at the first failure would be simpler, but the usual cause is a cut-off that began during the mend, and then a
second try with measurements gives the better plan.

## Smaller choices

- Records from a predecessor's time, and snapshots, count as expired, since their dates mean nothing on our clock. If
  they move nobody in the end, they need no mend, which is why a cold start has none. When 150 sites' agent was killed
  under 100,000 viewers, 30 sites needed one.
- A new owner first fences the forwarder and only then reads its table. Otherwise the old agent could install more after
  the read, and the mend would describe holdings that nobody has.
- A record over the link's capacity needs no mend: the reading is already on its way to the leader, and the refit follows.
  We first checked the load after every record, which is quadratic in a backlog; it is now checked once for the run.
- A link that recovered during a cut-off let such a record through, and the table moved when `cut_off` says that it stands still
  (simulation seed 10252, one of 40,000). The first fix kept the lowest reading (`574427c`). An independent review then found a second way: when the
  last held record expired, those before it were judged without it, and passed. So the rule is now about the effect and not its causes:
  what was held back is not judged again until the site is in touch.

`GateTest` has a case for each of these. `FaultMixTest` commits moves that have already expired, among random faults, and
checks that none is ever delivered.
