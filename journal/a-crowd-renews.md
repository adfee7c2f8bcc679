# A crowd wakes and renews its tickets

**Problem.** When most boxes of a lane wake into a shortage and then fetch new tickets, joins took [seconds](an-agents-lane-under-load.md#a-mass-wake), and the lane's socket overflowed. The goal at p99 is 250 ms for joins, and 50 for the cut.

## What we changed

- **Renewals share a record** (`bcfaaf6d`). Under a binding budget each request has a record, since its room depends on those before it. A viewer that stays in its group takes no room and frees none, so a run of them needs no order.
- **So do the agent's own** (`6d66390f`). The first change gained nothing at p99, and a profile still showed full admissions. The agent renews a ticket by itself once a Confirm has proved it, and each of those took a record. In a crowd it got there before the viewer's request, which then brought no new ticket, and took another.
  Both kinds now share records. The price is that asking for one's own channel no longer draws an offer in a shortage. Reviews raise that viewer with the others. Rehearsals had relied on such requests, and now change channels.
- **Planning gets its share** (`99d366e1`). A lane planned for 1 ms in each round, however long its sockets took. Only answers end a crowd's retries, so it now plans for three times as long as its sites have waited, up to 10 ms.
- **Datagrams are read ahead** (`0073db2e`). After 64 in a row they go into a set, which holds more than the socket, and in which a retry meets its original.

## What each gains

One lane had 15 sites and 10,000 viewers, of which 80% woke together. The links were halved 0.2 s later, and 60% renewed a second after the wake. That makes about 10,000 requests.
One controller, the site's three nodes and the lab shared four cores of a busy machine, with disks in memory and the quick compiler alone. Each change was switched off in turn, on three seeds. No run broke a promise.

| | Joins' p50, ms | Their p99 | Reports unread, % |
|---|---|---|---|
| With all | 306, 611, 297 | 1,699, 1,249, 872 | 0, 0.7, 0 |
| Only requests with a new ticket share a record | 717, 1,394, 622 | 1,757, 2,320, 1,697 | 0 |
| No renewals do | 1,076, 1,502, 563 | 1,754, 2,369, 1,502 | 0 |
| Planning has 1 ms in each round | 977, 2,392, 810 | 1,655, 4,337, 1,770 | 0 |
| Nothing is read ahead | 1,029, 900, 1,004 | 2,103, 1,736, 1,937 | 14, 15, 16, which fails a run |

The cuts took 56 to 147 ms at p99, and no row stood out. The lab held requests up by 90 to 220 ms at p99, so only the comparison counts.

## What stands between this and the goal

By our count a renewal is at least five datagrams at the owner, a ticket's HMAC, a row in two ledgers and a brief for the standby. At 1 to 5 µs each, that is a floor of about 25 µs.
The full scenario puts 20,000 renewals on one agent at once, so two lanes need 250 ms even at that floor. The goal therefore also takes more lanes.

These are the lane's shares while the tickets were renewed, with both compilers, before the agent's own renewals shared a record.

| | % of the lane |
|---|---|
| Planning and writing records | 33 |
| Hellos and requests, half of it in sending the replies | 18 |
| Reports and Confirms | 10 |
| Installing and answering | 10 |
| The queue, briefs, summaries and surveys | 11 |

In those two seconds the agent's optimising compiler took nearly as much CPU as its lane, and the lane got under half a core. A young process on shared cores thus looks worse than one that has run for weeks.
We did not try sending replies from other threads, which could spare the lane about an eighth.
