# Switching at key frames

## The problem

A swap at any moment freezes the picture until the next key frame, and a 1 s handoff is too short for key frames 2 s apart.

## The choice

A BPF filter shows the forwarder only the datagrams with a random access indicator, and each flow's next key frame is foretold from its last three gaps.
A handoff ends 100 ms after the new key frame. If that frame lies beyond 1.7 s, or there is no room for two groups, the old group flows alone and is swapped 20 ms
before it, which loses one frame.

The wait lives in the data plane. Holding back the install would have stalled every join behind it. The price is that a `Delivery` names the new group up to two intervals before the port gets it, so the checker
sees the table and the kernel's byte counts, but not the waits.

## What went wrong

Each was found in decoded frames, and each now has a test in `KeyFrameMovesTest`.

| Seen | Cause | Now |
|---|---|---|
| 0.56 s for two viewers, and a mean of 0.059 | A raise on one channel needed the room of a later swap on another, which was then forced between key frames | The swap that adds load takes its next key frame, once |
| 0.8 s for three | The same, by a lowering that opened a further group. I had assumed that only raises add load | Any swap can be put off |
| 2 s for two | Not traced; probably a late timer | A late swap takes the next key frame |
| About 0.6 s for four | A move just after a restart, with no key frame seen yet | It waits for the first, and takes 2 s as the interval, which the usual ones divide |
| 1 s for one | A second move just before the swap, so the viewer listened for the wrong group | It takes the next key frame |

Still open: on a full site, a viewer that has been put off once can force others or miss its frame, and a forwarder that restarts makes waiting swaps at once. Putting off a lowering may prolong
a weak line's trouble, which the lab cannot show, since it does not shape lines.

## Tiers that are not in step on the wire

Key frames with the same timestamp can arrive 200 ms apart, since each multiplexer buffers in its own way. A swap timed by the old tier then missed the new one's key frame.
Pictures lost in a site's first raise, with room for one tier only, at 25 a second, in one run each on a busy machine:

| The new tier comes | together | 100 ms early | 220 ms early |
|---|---|---|---|
| Timed by the old tier | 2 | 27 | 27 |
| With `TierSkews`, knowing nothing yet | 4 | 4, and 5 in another run | 30 |

`TierSkews` measures each pair of tiers that the site carries together or in turn, and gives an unseen pair the 90th percentile of the others. In the simulator the next swap then comes 20 ms before
the new key frame, at 220 ms too. Only a forwarder that has seen no pair guesses, at 110 ms. That is a compromise, chosen to cover the 100 ms case for two or three pictures.

Not built, and only reckoned:

- **A fixed lead of 240 ms** never misses, but costs seven pictures at every swap, even behind a head-end whose tiers come together.
- **Joining the new tier for a moment, to read its timestamps,** would make the first swap exact. But it overspends the budget, for 2 s without fast leave.
- **Going back to the old tier** when the new one's first timestamp shows a miss would bound the loss at about a dozen pictures. It needs a further stage in the switcher, for one swap in a forwarder's life.

## Measuring

`tiercast run scenarios/video-1s.yaml --seed N` and `video-2s.yaml`, seeds 1 to 5, with the site fallback, on four cores of a machine whose load was 35 to 150. Mean / worst seconds, and cases:

| | 1 s apart | 2 s apart | Goal |
|---|---|---|---|
| Planned move | 0.035 / 0.44 (189) | 0.051 / 0.64 (193) | 0.05 |
| Bystander | 0 (16) | 0 (16) | 0.05 |
| Forced move | 0.56 / 1.08 (104) | 1.15 / 2.08 (104) | 0.7; 1.3 |
| Restart | 0.065 / 1.8 (240) | 0 (234) | 0 |

All damage under "restart" is in one run, at 42.9, 46.1 and 47.2 s, when the head-end stalled for 36 to 41 ms; the kills were at 36 and 44 s. One run, with stalls of up to 28 ms, gave 0.123 for planned
moves at 2 s, and the other four 0.028 to 0.038. No run was left out.

`video-667.yaml`, seeds 1 to 3: the table fitted after 26 to 44 ms, and the closed groups' last packet came at 56 to 75 ms, queue included. None of 26 bystanders was harmed. Its nine planned moves
averaged 0.26 s, all of it in one run, and were not traced. Before the fallback, one run fitted after 91 ms, and its nine bystanders lost 0.68 s.

## The lab

- Padding with null packets would hide loss, since most datagrams would hold no picture. Each frame is spread over all datagrams of its 40 ms.
- Frames are matched by their pixels, not their timestamps, so the judge does not depend on the splicer.
- One thread cannot send a 667-viewer site's 400 channels, about 900 Mbit/s: it fell 2 to 3 s behind. Two kept up, but pictures broke at rest, and stopped breaking with one. I take it that two cores reorder packets
  behind one shaper. So there is one thread, that scenario has 50 channels, and the summary gives the head-end's lag.
- The controllers' answer to a fallback can move a viewer again within milliseconds. At first that move was charged with the cut's damage, which flattered forced moves.
