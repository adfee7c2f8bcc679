# One thing per record

## The problem

Most `priority` findings that were left came from records that did several things. One request ended a claim at no cost and another in the
same record took the room, or a review, a departure and an admission hid each other. Each cure added a retry loop or a flag.

Now, while the budget binds, a record is a refit, a resumption, a review or one request. The leader plans the next on top of it at once.

## Several records in one log entry

A replica of `d211962` applies only a site's first record in an entry, says nothing, and rejects every later record of that site. A rolling upgrade
would have forked the ledger.

| Option | Verdict |
|---|---|
| A new entry format, always | The old replicas stop on it. The first upgraded leader would take the quorum down. Not built. |
| One entry for each record, always | Safe, but a burst of 512 requests is 512 entries. It is what happens until all controllers are new. |
| A new format, once every controller has said that it reads it | Kept. It rides on the exchange of clocks. A controller not heard since the leader started counts as old, which costs only speed. |

A turn still ends after a millisecond. A site that has requests left does not then wait for its commit, up to eight entries deep.

## The last 1%

Claims are now measured against the whole budget. A claim that fits only in the unspent 1% is never served by a review, so it would block lower
priorities for ever. So a claim that blocks a request is served at once, and the request gets what is left.

All figures are from `compare`, with counters added for refusals by priority and for reversals on one channel. "Before" is `d211962` with
`surveyed_version` added to the digests of `compare`. It settles a tick's requests as one batch, in priority order, which flatters it.

| At half of need, seeds 101-103 | Moves | Reversals | At goal | Basic's channel changes refused | A refused basic newcomer's median wait |
|---|---|---|---|---|---|
| Before | 18.3 | 2.7 | 66.2% | 3.5% | 2-4.5 s |
| Raise at once | 22.5 | 4.2 | 66.1% | 9.7% | 7.5-12 s |

That rule failed where the audience is restless. At 20% of need premium is always short, so every request of a lower priority set off raises that
premium's own channel changes took back.

| At 20% of need, a change every 10 s, five sites, seed 101 | Reversals per change | At goal | Changes refused: standard, basic |
|---|---|---|---|
| Before | 0.056 | 37.3% | 8.9%, 14.9% |
| Raise at once, always (`a9b3c8a`) | 0.158 | 33.7% | 11.3%, 15.4% |
| At a restless site, only claims that no timer will serve | 0.096 | 38.2% | 16.3%, 17.1% |
| **At a restless site, never** | 0.079 | 41.1% | 18.1%, 17.6% |

The last is the simplest, and the only one well inside the goal of 0.1. On 20 sites with seed 103 it gave 0.067, against 0.048 before. It has a price:
refusals there went from 16,671 to 31,231, and standard is refused as often as basic, since both get in only where they need no uplink.
At 5% of need the same run refused 6.6%, 20.5%, 21.8% and 21.8% of channel changes, from critical down. Critical had 0.6% in batches.

## A silent viewer's claim

The ledger's `rationed` mark is only as new as a viewer's last move. Writing a record whenever a link crossed its viewer's goal would have kept it true, at
the cost of records that move nobody. The leader instead remembers where the mark is out of date, and a successor falls back on the mark.
That was not enough for sleepers: in long simulations their claims came back at every takeover, and requests were refused with a third of the budget free.
So a claim that lapses is now recorded, and clears the mark. [Later](refusals-in-a-shortage.md#claims-belong-in-the-ledger), every change of it was.

A viewer that falls silent passes through a window of one report, whose ceiling is its present tier. It looked as if it were at its goal, and lost its claim.
Giving such a viewer no link state at all worked, but a player that has sent one report would have been shown as unmeasured, and a test of web players said so. The
state is marked `THIN` instead. No bit was free, so it shares the two of `TRIAL` and `LOSSY`.

## What a tighter oracle found

Restarting a raise's deadline at every change of budget had hidden two faults. Under the uplink's hold, any higher claim stopped a lower priority's raise, even with room
for both. And a run of rises could put a wave off for two holds.

## Wrong guesses

- That "all lowest tiers fit" should count plans that move a viewer up into another device's tier. The promise says lowest tiers, and the oracle was too strict.
- That a silent viewer should keep a claim to a lower tier that loss had made better. That would use an old measurement.
- That an unmeasured viewer must not be lowered for `max_groups`, as the page on damping said. The design gives it no such protection, and silent viewers would
  crowd out a higher priority. The page was wrong.
