# An election that needs a starved voter

**Problem.** With five million viewers on nine controllers, one was killed, and two shards then had no leader for 21 and 38 s. Each needed a controller whose host was taking two thirds of its cores. That one had a pulse for most of the time, but its shards ran seconds late.
The two shards went through four to seven terms. That set the p99 of joins at 15 s, and 76,000 requests were refused as cut off.

**Decision.** No timer acts against a replica that has a pulse, and without which there is no majority. Starting again can only add to its backlog.

## The five rules that fed it

The simulator could not make one loop slow, so no test had a replica that was far behind its pulse. With `Machine.starveLoops` the stall appeared at once.

| Rule | What it did | Now |
|---|---|---|
| Defer to a better candidate for 300 ms | Both stood, in every term, once a message took longer than that. | One whose vote is needed is given 10 s. If it could vote, it could also stand. |
| A voter may stand 100 ms after its vote | It stood against the candidate that its vote was about to elect. | It yields while that candidate still says that it can stand. |
| Resign after 1 s without an answer | Each new leader resigned before the first answer came. | A follower with a pulse is given 10 s. |
| Replace a link after 2 s of silence | That lost the votes on it, and the new handshake was slower still. The peer's earned patience went with the pulse's link. | A peer whose pulse keeps stalling is given 10 s, and keeps what it has earned. At first any peer with a pulse was, and links that a firewall had silenced then cost 10.4 s. |
| The first in the directory's order wins a tie | The starved one led. | One whose loop has just stood still for 200 ms loses ties. |

## Measured

These are simulated seconds without a commit after the leader's power loss, on ten seeds each, with the terms that it took. A run ended after 40 s.

| The slow one | Before | After |
|---|---|---|
| Its shards wait up to 0.6 s for a core | 1.1 to 2.5, 1 or 2 terms | 1.2 to 2.5, 1 term |
| Up to 1.5 s | 2 to over 40, up to 9 | 4.3 to 7.3, 1 |
| Up to 3 s | 6 to over 40, up to 5 | 7 to 14, 1 |
| Its messages take 0.75 s | 3.3 to 5.3, up to 4 | 3.1 to 3.3, up to 3 |
| They take 1.5 s | Never, 18 or 19 | 6.1 to 6.3, up to 3 |
| All its threads wait up to 3 s | 20 to over 40 | 18 to over 40 |

The best cases are slower than before, since the starved replica used to lead, which spares it one wait in the first commit. The first, third and fifth rule gave all of the gain but in the last row, where the links' rule took the runs with no commit from seven to two.
What is left is the starved machine's own pace: every commit needs it until the third replica is back.

## Found on the way

An heir that was quick at one beat was handed its shard, read that too late, and then stood with an old log. That cost two terms and 350 ms, every four seconds. An heir must now have been quick for the whole 3 s.
