# Mixes that make rare faults frequent

## The problem

Two kinds of wrong answer came up about once in 3,000 to 10,000 default seeds: a cut that had ended lowered a viewer, and a raise was late though the budget did not bind.
At that rate a fix cannot be told from luck. Each got a mix of its own before it was fixed. All figures were measured on 0.3.0's nodes.

## `unheard`

The site falls back for a cut to 60%, and is cut off 5 to 50 ms later for 3 to 4 s. A deep cut begins and ends meanwhile. The mix has no other faults but those of clocks, since a fault
of the site's nodes would excuse the lowering. It failed 24 of 800 seeds.

## `stalls`

Each direction between an agent and a controller stalls every 0 to 3 s for 200 ms, doubled with a chance of 30%, as TCP does under loss.

| Version | Failed |
|---|---|
| Arrivals and cellular links; stalls over 800 ms are recorded as faults | 0 of 700 |
| The same, and the checker is told of no stall | 0 of 700 |
| 30 to 150 viewers a site | 0 of 600 |
| 45 s long, with steady arrivals | 1 of 700 |
| **The same, with some viewers silent, and clean links that dip and recover** | 14 of 700, of which 12 are late raises |

Our first guess was that long stalls would need an excuse. They did not, so the checker is told of none. The second guess was that more viewers would do.
But raises are held back only while someone is waited for, which at an ample budget takes a silent viewer. And the checker is sure that a raise is due only on a clean link, so cellular links hid them.

## What they found after the fixes

`stalls` failed none of 1,400 seeds, and `unheard` 2 of 800. In both, a cut that had ended unheard lowered nobody but counted as a recovery, so the next real cut earned the hold of 30 s.

In one, the cut lay behind a fallback, whose question did not say what the uplink's hold had been, since the fallback's own hold must apply. It now says that, with the fallback's budget, and the leader replays
the one dip. It has a field of its own, since a leader of 0.3.0 would forget the fallback too.

In the other, the cut was too shallow to move anyone (8,000 to 7,950 kbit/s), so the site asked no question. That came in 2 of 3,800 seeds, and the site [now asks](last-wrong-answers.md).

`fallback` found a site that fell back for a cut that had ended 13 s before, in 1 of 2,200 seeds. A restarted forwarder assumes its table's link reading, and this one had an old disk. The assumption now follows the table when an
agent puts that back, and an agent with a later table ignores it. An agent alone could not tell, since a monitor may have repeated the same value, so the forwarder says whether a reading is assumed.
