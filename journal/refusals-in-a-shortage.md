# Refusals in a deep shortage

## The worry

With [one thing per record](one-thing-per-record.md), refusals at 20% of need nearly doubled. At 5%, standard's joins were refused more often than basic's, and critical's
channel changes went from 0.6% refused to 6.6%. It looked like a fault of priority.

Every request was counted in `compare` by priority, by cause, and by whether its channel was already carried. The runs had 6 sites of 667 viewers, a channel change
every 10 s, seed 103 and 120 s.

## The order is right

A request for a channel that is carried needs no uplink, and is almost never refused. Three in four are of that kind, and chance decides how many of a
priority's are. The rest are ordered.

| Channel changes that need uplink, refused | Critical | Premium | Standard | Basic |
|---|---|---|---|---|
| 5% of need | 20% | 91% | 96% | 97% |
| 20% of need | 0 | 0 | 91% | 91% |

At 5%, every first join of standard and basic that needed uplink was refused. Such joins were 28.3% of standard's and 26.1% of basic's, and that is the whole difference.

All 56 of critical's refusals found no room even with everyone on the lowest tier, and 53 came while viewers were parked. Room that comes free goes to those first, and nobody is parked for a request. In
batches, a request took the room of a departure in the same batch, ahead of the parked.

## The doubling is the price of the last 1%

At 20% of need premium is always short, so any free uplink is room that it waits for. Of standard's 5,228 refused changes, 4,033 would have put a waiting viewer's tier out of reach, which the promise
forbids. Another 1,069 would have left room for each waiting viewer alone, but not for all. The other 126 found no room.

| At 20% of need | Refusals | Moves | Reversals, as `compare` counts them | At goal |
|---|---|---|---|---|
| **Keep room for all who wait, and raise them by timer** | 9,138 | 19,944 | 4,587 | 41.8% |
| Refuse only if one waiting viewer's tier would go out of reach | 6,919 | 20,651 | 5,170 | 39.2% |
| Raise them at once, and admit the request into what is left | 5,413 | 36,192 | 14,089 | 32.5% |

The second lets a lower priority take the room of all but one waiting viewer. The third triples reversals. Both were changes of a few lines, and neither was kept.

## Claims belong in the ledger

The leader used to remember where the ledger's `rationed` mark was out of date. A viewer whose link had improved, and which then fell silent, lost its claim
at a takeover. Now a record corrects the mark whenever a link crosses its viewer's goal at a short site. At half of need, 17% of a site's records then move nobody, or about one a second.

A viewer's 15 s also ran from when it was lowered, so a sleeper got a claim at every cut. Silence is now timed at every site, short or not. That adds 10 to 50 µs to a new leader's first look at 667 viewers.

## Refusals that outlived their cause

- A site counts as short until its next review, so `max_groups` refused requests after the budget had come back.
- A leader that planned before it heard the site saved the old time of the holds beside a new time of day. The next agent then found room still kept for refusals 17 s old.
- A refusal kept the rate of its lowest tier, even after a catalog had dropped that tier.

## What a request costs

Two fifths of a request's planning went on summing the same figures over all channels. They are now kept from record to record. Two runs each, side by side on a busy machine; thread CPU in µs.

| 667 viewers | `d211962` | Before | Now |
|---|---|---|---|
| A channel change at half of need, mean | 96-99 | 116, in one earlier run against 87 | 88-91 |
| The same, p99 | 187-191 | 315 | 328-339 |
| A cut to 30% of need, median | 297-298 | | 300-319 |

## A wrong guess

The oracle's two excuses about kept room were thought to hide faults of the planner. Without them it reported six seeds, and all were its own mistakes about viewers that can be
moved up into another group of their channel.
