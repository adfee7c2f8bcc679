# The age of a silent viewer's claim

## The problem

The outside check found one wrong refusal in a run that changed leaders every few seconds: a basic viewer was refused although 149,400 of
150,026 kbit/s would have done. Two standard viewers with a tier in reach had been silent for 100 s. They were lowered about 70 s before the refusal,
and the shard's log showed no leader since then that had served for 15 s. The ledger marked who had a claim, but only the leader timed it, so each new
leader began the 15 s again. Two unit tests reproduce it. The simulator had not shown it.

## The options

Only the last was built.

- The agent could mark long silences in its digests. It would need its own clock of the time in which the site is measured, and the survey is a hot path.
- The ledger could keep a start time for every viewer. That is a new column in every snapshot, for a few viewers' sake.
- The ledger keeps the ages of the claims, saved at most once a second while there are any, for the 2,000 oldest. A successor adds the time since
  they were saved, unless that is over 5.5 s or the agent has changed, which count as outages.

A viewer that is silent without a claim is not saved, or an ample site would write records for it. A new leader takes such a viewer's silence to be
long, which costs nothing that is promised, since it was at its goal when last measured. A new agent cannot tell it from one that has yet to report,
so there it still gets a claim if it is lowered in the first 15 s.

## A second finding of the same check

A basic viewer's request took 400 kbit/s, and its fit freed 2,500 by regrouping a standard viewer that was above its goal. Another standard viewer
could have used that room, but the request had been judged as the groups stood, when no claim fitted. Such a regrouping is now a record of its own,
made only when a higher priority could use what it frees, and the request is judged after it.
