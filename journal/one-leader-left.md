# One leader is left

**Problem.** At two million viewers `restarts` had medians of a second or more, for up to six seconds after a controller's pause. Each pause comes 5 s after another controller's restart, so one controller then leads all twelve shards.
It can carry them, with about 76,000 packets a second where such a machine passes some 95,000. But the sites answered its first queue with more packets, and the queue stayed.

## What that leader got

A throwaway build counted frames in one run at full size. These are thousands a second at the only leader.

| | Steady | The second of a pause | The four seconds after it |
|---|---|---|---|
| Appends with records | 12 to 14 | 6 to 12 | 3 to 11 |
| Questions by datagram | 10 to 11 | 5 to 13 | 11 to 20 |
| Questions on links | About 1 | 2 to 10 | 2 to 10 |

The higher figures for links are of a leader that was 24 s old and short of CPU. A frame on a link costs two or three packets.

## The causes

| Cause | Now | Its own gain, in `SparedLeaderTest` |
|---|---|---|
| A site asks when its newest proof is 200 ms old, and a queue ages every proof. Standbys stop resting after a stall too. | While the leader's answers take 20 ms over their shortest time, a follower that has no queue is asked. Any replica's answer is a lease. | The leader gets 22 questions in place of 68, and the total stays. |
| An unread question on a link counted as a lag, which drew the next question. | One is under way at a time, unless a backlog is coming. | 12 in place of 24 |
| A revision was confirmed by datagram even when the question behind it took the link. Nothing answered that datagram, so the path to each follower seemed blocked from the first idle question on. A failover then copied its posts to the links, and a late leader made all paths late at once. | The confirmation goes the question's way. | No copies in place of 25 |
| A follower that had been asked to relay once sent all the site's receipts for 3 s. In a failover every site asks, so receipts doubled or tripled, and the cold controller sent its share. | As before. Sending only those that it is asked for was [taken out again](#what-was-not-done-and-wrong-guesses). | 2 spare receipts in place of 92 |
| Once copies had begun, any frame on the link counted as having beaten a datagram, and behind a long round trip some datagram is always overdue. So the copies never ended. A cold start of 6,000 synthetic sites on three controllers showed that. | The link must echo a later time than the datagram's, and a datagram that it has not beaten ends the doubt. | No copied appends in place of 58, 5 s after a loss |

The third was found by chance. `BlockedDatagramsTest` had one copy in two seeds of eight, and the other changes made its pinned seed one of those.

## Measured

In a throwaway simulator, each controller's packets shared one queue, which was a little quicker than a sole leader needs. With 12 sites and one seed, the first, second and fourth change took the longest queue from 179 to 89 ms, and joins from 23 / 872 to 20 / 550 ms.

The same three were timed on real processes, with 3,000 synthetic sites and their standbys, and data in memory. Each controller had four cores and a network namespace, whose packets `tbf` limited to 2.5 times the calm rate. Two controllers were killed and four paused, 6 s apart.

| Joins, p50 / p99 in ms | Before | After | The host withheld, in core-seconds of about 3,600 |
|---|---|---|---|
| The first pair | 984 / 12,616 | 1,031 / 9,388 | 535; 492 |
| The second | 1,471 / 15,524 | 665 / 9,101 | 478; 385 |
| The third | 198 / 6,017 | 81 / 5,468 | 127; 97 |

**That shows little.** The p99 was better in each pair, but the ranges overlap, and the host was always kinder to the second run. That rig is harsher than full size, and both builds still had BBR on the links between controllers.

## What was not done, and wrong guesses

- **Fewer receipts from followers are only [a patch](unlanded/receipts-when-asked.patch),** though the figures above and the last runs at full size had them. One case of `OverloadedControllersTest` stores in over 3 s while leaders change. It had a late raise in 0 of 6 seeds before all these changes, 3 with them, 1 without this one, and 2 without the first. Those are too few to name a cause, and none is traced. That case's pinned seed fails with this change and passes without it, so it still passes by its seed. Another case once lowered a viewer past an open group on a build in between, which is not traced either.
- **I expected to give a restarted controller its shards sooner than after 20 s.** But for 30 s its compilers take over a core, and until 20 s its handshakes and links another. It has no idle core before then, and a leader of 24 s made the run's worst seconds.
- Holding a restarted controller's handshakes while a peer is down was not built. Its shards ran for 0.2 cores each and waited for 0.7, which is a matter of priorities.
- I took the copy in `BlockedDatagramsTest` for the rule by which every third repeat takes the link, and removed that. The copy stayed, so the rule is back.
