# Who times a silent viewer's claim

## The problem

A viewer that lacked uplink keeps its claim through 15 s of silence. The ledger marks who has a claim, and somebody has to time it. Twice the leader did.

At first each leader began the 15 s again. The outside check found a basic viewer refused for two standard viewers that had been silent for 100 s, in a run
in which no leader served for 15 s.

In 0.3.0 the ledger kept the ages of the 2,000 oldest claims, saved once a second. Silences without a claim were not saved, or an ample site would have written records
for them, so a new leader took those to be long. We thought that this cost nothing that is promised. It did: a viewer that fell silent just at a change of leader, and was then
lowered, got no claim. About one default fuzzer seed in 2,700 failed so, and we blamed the oracle. The fuzzer's `silence` mix stages it in one step out of 25.

## The options

| Option | Result |
|---|---|
| Each leader counts from its own start | Claims outlive their 15 s without bound. |
| The ledger keeps the ages of claims (0.3.0) | 63 of 2,500 `silence` seeds fail. |
| The ledger keeps a start time for every viewer | Not built. It is a column in every snapshot, and a record for each silence at an ample site. |
| **The agent counts, and its digest says `LAPSED`** | None of the same 2,500 seeds fails. |

Both counts were measured with the same oracle, and the second also has [the judging of drafts](judging-a-draft.md).

We had rejected the last option in 0.3.0, because the agent would need a clock of the time in which the site is measured, and the survey is a hot path. But the agent has such
a clock already, for the expiry of sessions, and the count is one addition for each viewer. The planner now needs no clock for claims: the goal is unknown, it has not lapsed,
and the viewer is marked or is lowered in this draft. The same 2,500 seeds take 11% fewer records, since a silence that merely goes on writes nothing.

## Details that had to be decided

- `LAPSED` is a state without the fresh bit, so a controller of 0.3.0 reads it as no measurement. It also replaces a `THIN` state, for which there was no spare bit.
  A viewer that returns from a long silence is thus unmeasured until its reports show its goal.
- A request with a fresh report ends a silence. One without does not, so a silent viewer cannot renew its claim by changing channel.
- A standby is briefed at each 5 s of a silence, and at its end. A takeover can prolong a claim by less than 5 s, and the restart of a lone agent by 15 s.
- An agent of 0.3.0 never says `LAPSED`, and its digests lack `times_silence`. Ending its viewers' claims at once would break `priority` during an upgrade, and never ending them would
  refuse requests for minutes. So each replica times those silences from the digests (`UntimedSilences`). That class [went](older-releases.md) with the upgrades from 0.3.0.
  It could not replace the agent's count, since it starts again with each full digest.

## A second finding of the same outside check

A basic viewer's request took 400 kbit/s, and its fit freed 2,500 by regrouping a standard viewer that was above its goal. Another standard viewer
could have used that room, but the request had been judged as the groups stood, when no claim fitted. Such a regrouping is now a record of its own,
made only when a higher priority could use what it frees, and the request is judged after it.
