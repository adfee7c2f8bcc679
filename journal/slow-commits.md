# Slow commits

With 200 ms syncs on every controller, a cut took 5.5 s at p99 and a channel change 6.6 s. The guess was a record that expires,
whose mends expire in turn. That was real, but it was the last of four causes, and the other three were what made records late.

Real figures are single runs of 72 sites and 48,000 viewers with a 10 ms round trip, on a 32-core machine that other work kept
at a load of 15 to 70. That matters little beside a 200 ms sync, except that it set off failovers.

## The causes

| Cause | Cost | Change |
|---|---|---|
| MicroRaft keeps one append under way to a follower, which answers after its sync. All shards share that log, so the next append always just missed the next sync. | Up to four syncs for a commit | An entry goes at once to a follower that has been sent all before it (`8791764`) |
| A site had one record in flight. | A cut waited a whole commit for a join | The leader plans on a copy of the ledger with its uncommitted records applied (`bb10c56`) |
| A shard had four entries open, which filled in 20 ms. | Requests waited another commit | The bound is 512 KiB, or a stall of 2.5 s |
| A digest's oldest report is up to 4.4 s old when it is planned with, which leaves 550 ms. | Expiry and a mend, which was as slow | See below |

| 200 ms syncs, p99 in ms | Operator's cut | Link cut | Channel change |
|---|---|---|---|
| `4f030bc` | 5,546 | 5,509 | 6,623 |
| Appends sent ahead | 806 | 1,943 | 1,114 |
| All four | 467 | 282 | 439 |

What is left is the sync under way and the record's own. Starting a second sync beside the first would halve that. It was not
built: recovery tells a torn write from damage only because no batch is written before the one ahead of it is durable.

## Keeping records fresh

The leader knows how long its commits take, and uses no measurement that would expire meanwhile. That alone ends the expiries,
but behind a slow disk it plans blind much of the time. So it also tells the agents, which make their link states as of a later
moment, and so leave out their oldest reports. The simulator compared three rules, with no noise; its syncs vary by half either way.

| 500 ms syncs | At goal, 6 sites, 4 seeds | Channel change p99, same runs | Seeds of 6 in which a link cut of 24 sites took over 1.6 s |
|---|---|---|---|
| The leader's check alone | 68.5-70.2% | 1,754-2,490 ms | not run |
| States dated for one commit (`bb10c56`) | 70.7-72.1% | 1,186-1,229 ms | 2 |
| For two commits, up to 1.4 s ahead (`fccd464`) | 71.3-72.1% | 1,197-1,227 ms | 0 |

The second commit is for a record that the gate holds back because the link has shrunk: it must live until the refit arrives.
With 200 ms syncs the last rule costs 0.2 to 0.6 points of at-goal share. Letting such records through would cost nothing, but
admits viewers to a link that is known to be full. Having the agent learn the delay from expired records was not built: each
site would pay for one expiry first, and one pause of the agent would look like a slow disk.

With 1,000 ms syncs a channel change still takes 6 to 11 s at p99 in the simulator. We traced that later, when it was 1.9 s at the median and 6.0 s at p99.
A simulated commit then takes 1 to 3 s. Most requests wait for one, and the slowest for two or three: behind the same viewer's previous request, or behind a fallback's answer that expired
because its commit was slower than any of late. Neither replication's timer for an answer nor the limit on a stall was the cause, and no promise was broken.

## What went wrong

- **An election that never ended.** The first run with all four changes left one shard without a leader for 33 s, up to term 58. A
  candidate waited 100 ms after its own sync, and a voter needs up to two. Election waits now grow with the disk.
- **Copying a 50,000-viewer ledger through a snapshot** took 2.2 s of CPU in 22 s, because that site's own plans made commits look
  slow. The copy is now a few array copies, and the threshold grows with the site.
- **A test of the hung leader** had passed only because its joins happened to fall into two entries. In one entry, the followers had
  not heard of the commit, saw an empty site, and did not hurry. They now hear at once of a record that changes a quarter of a site.

## A failover behind a slow disk

That is three commits in a row: the vote, the new leader's first entry, and the cut. Each just missed a sync, so the cut took 1,070 to
1,190 ms. The log now lingers for a sixteenth of a slow sync, so that the next one takes what was appended in response: 746 ms at p50
and 949 at p99. To get under 700, the new leader must plan on its uncommitted tail, as it does on its own records. That was not built.
A site may already hold those records, and would look like one that is ahead of a restored cluster.
