# Where a takeover's time goes

**Problem.** Joins at a site whose agent is killed took [1.4 s](takeover-calls.md#calls-paced-by-their-hellos) at p99, against a goal of 250 ms.

## The changes, and what each gains

An agent with 30 sites and 20,000 viewers on one lane was killed. All processes shared four cores of a busy machine, with disks in memory and the quick compiler alone. Each change was switched off in turn, on three seeds.
No run broke a promise. The lab held requests up by 47 to 299 ms at p99, so only the comparison counts, and a difference under 100 ms means little.

| Switched off | Joins' p99 at its sites, ms | The successor's CPU from then on, s | Verdict |
|---|---|---|---|
| Nothing | 530, 463, 483 | 1.2, 1.8, 1.2 | |
| A new owner doubts no priority that only the ledger speaks of (`03662657`). | 590, 606, 565 | 1.4, 1.4, 1.4 | Kept |
| A lane calls only 8 viewers in a tick, and not 80, while sites wait to be planned (`594789aa`). | 498, 524, 746 | 1.2, 1.3, 2.3 | Kept, on weak evidence |
| A call carries the Welcome (`4aabff26`). | 390, 530, 624 | 1.4, 2.3, 1.8 | Kept for the CPU |
| Sites at which a viewer waits are opened first (`e30f8a16`). | 595, 401, 550 | 1.3, 1.3, 1.2 | Deleted (`0e0b4298`) |

The median was 142 to 153 ms in all runs but the slowest, in which it was 184.

**The Welcome in the call** halves a viewer's datagrams, as `LargeTakeoverTest` shows, and spares a ticket's HMAC. It also spares a round trip to the viewer, which the lab does not have.
A client takes it only under a higher epoch than one that it has had, so a recording can at worst set its clock back, which makes its reports look older. Earlier clients skip it and say Hello.
With no Hellos left to pace the calls, a quota for each tick replaced the window of 250.

**That quota was at first too small.** On 32 idle cores, with 15 sites on a lane, all these changes together took the p99 only from 321, 295 and 315 ms to 317, 267 and 301. So the 1.4 s had mostly been the busy machine's.
The median rose from 19, 17 and 17 ms to 140, 111 and 141, since a viewer that has not been called waits 120 ms for its check-in. We then compared two quotas in turn, with 15 sites on the four busy cores.

| Calls in a tick | p50, ms | p99 |
|---|---|---|
| 80 | 47, 141, 136 | 295, 534, 396 |
| 250 (kept) | 20, 19, 16 | 341, 370, 339 |

## One takeover, traced

This run also had lower thresholds for compiling loops. Its p99 of 423 was within the others' spread, so we left the thresholds alone.

| ms after the kill | |
|---|---|
| 163 | The standby claims the sites. Until then the forwarder has not seen the dead agent's sockets close. We suppose that the kernel frees its memory first. |
| 200 to 245 | It has the grants, and then the fenced tables. |
| 240 to 380 | It makes the 30 openings, one after another. |
| 280 to 420 | They are stored and installed, and the waiting viewers hear `AGENT_CHANGED`. |
| 430 to 455 | Their new requests are admitted, behind the other sites' openings. |

The notice and four round trips put the floor at about 225 ms on this machine. The rest grows with a lane's sites, which cost it 7 to 8 ms each, in code that has seldom run.
Of the lane's CPU, planning the openings took 12%, copying ledgers into and out of their snapshots 8, following them into the sessions with the first survey 9, and the first plans 5. No method took over 3%.
The controller's shards took about half as much CPU as the lane. An opening that names the table, and does not copy it, would spare most of that, but it changes what the controllers store.

## What lost, and wrong guesses

- **We expected few sites to have a viewer waiting.** Each gets four requests a second, so most have one before the death is even noticed. No order helps then.
- **We expected the Hellos to be the tail.** The tail is the last opening.
- **A check-in after 60 ms in place of 120** took the median to 80, 102 and 80 ms, and did not improve the p99. It would add a datagram to every request on a slow path, so we left it out. It was a changed constant, and was not committed.
- **Skipping the planner in an opening that changes nothing** was tried in the same three runs, and the openings ended no sooner. A profile showed that the planner still ran, so the trial's condition was too strict. At most 12% was at stake, and we dropped it.
- **Letting the successor carry an inherited request out** would spare only the viewer's round trip, since the request still needs its own record after the opening. We did not build it.
