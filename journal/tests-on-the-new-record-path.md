# Fault tests on the new path of a record

When records moved to datagrams and replicas stopped applying them, seven fault tests were changed in ways that asked less. A second reader put each back as it was in 0.7.0 and ran it. Four of those changes were not needed.

| Test | What had changed | With the change undone | Now |
|---|---|---|---|
| `HearingTest` | A stalled lane had 300 ms to complain, in place of 150. | Passes. | 150 ms. |
| `ContinuityTest`, and one case of `LostHistoryTest` | A wait of 20 ms. | Pass. | No wait. |
| `LostHistoryTest`, a later owner's ledger | A wait of 20 ms. | Fails, since a replica learns of a delivery only from the owner's next word, which a query can overtake. | The log's end must have all 11 viewers at once. The next query must show them as delivered. |
| `OverloadedControllersTest`, changing leaders | Requests had to wait 5 s, in place of 10. | Passes. They wait 17 s. | 10 s. |
| The same, a tenth of the time | Requests had to wait 800 ms, in place of 2,000. | Fails, since the longest wait is 1,096 ms. That figure only shows that the fault bites. | Unchanged. A twin with slow disks has the 2,000 ms and the same demands. |
| `KeptHistoryTest` | 200,000 rows for 300,000. | Fails, since the recorder now checks a record's limits, and 200,000 is the most. | 200,000, with longer ids, so a record has more bytes than before. |
| `LongTailTest` | Under 40 appends, where no step had gone twice. | Wrong by design, since a datagram can be lost, and each carries the unanswered steps. | Also, each fits a datagram, and at most 20 are repeats. There are 17. |
| `RepeatedAppendsTest` | A small record was no longer tried under changing leaders. | Fails with 7 copies for 3, since a new leader gets a datagram at once. | At most one copy for each leader. Large ones still get none behind an unread one. |

We planted one fault: a new leader resets the backing off of repeats. `LongTailTest` fails with 23 repeats. `RepeatedAppendsTest` does not notice it, even with a limit of 7. The other replacements have had no planted fault.

## A tolerance that was too wide

A harsher case of `OverloadedControllersTest` let every finding with the words "it was left at" pass, to allow for late raises. The checker also uses those words when a viewer's room has gone to a lower priority, which is what the test is there to catch. It now allows only a late raise, and plays two seeds.

## What still rests on a seed

The case with changing leaders judges as if there were no fault, and so also demands each raise within 8 s. A raise must be stored within 5 s of its report, and there storing takes longer for most of 24 s.

| Sync, and pause of the leader | Seeds with no finding | Seeds with one late raise | Any other finding |
|---|---|---|---|
| 800 ms, 1 s | 1, 2 | 3, 6 | None |
| 1,200 ms, 2 s | 1, 2, 3 | 4 | None |

So its seed, 2, passes by chance, as [it did before](riders-share-a-record.md#the-test-that-failed-with-riders). We kept it as it was. The longest request waits 17 to 21 s in the first row, which we have not traced.

## An open bug that the simulator does not show

On real processes, an owner whose TCP alone is blocked can take 6.5 s to be replaced. We wrote that as an expected failure in `BlockedDatagramsTest`, but there the standby opens the site within the manual's 5 s. The test now demands that, and the known issue stays.

## Forwarders of 0.5.0

An agent had a second way to install for them: cuts in rows, the first record of each install alone, and claims that always read the log. Most of the controllers' tests took that way by accident, since their forwarder never said that it reads rules. It is deleted, and an agent refuses such a forwarder by name.
The judges of the chain lost their allowance for a lone skipped version. A disk that such a forwarder has left at a skipped version, or without tickets' terms, still opens, which `OpeningTest` shows.

A forwarder still answers in rows to an agent or a watcher that reads no rules.
