# Losing less picture than a player

The aim was to lose less picture than every baseline on each set of traces, with at most 12 moves and 1 reversal per viewer-hour on office and campus Wi-Fi and on 4G.
It was met on three sets of five. `compare` now charges 0.7 s for a move that cannot wait for a key frame, and 0.04 s for any other.

**Wrong guess: that the price of a switch would close the gap.** It adds 0.02 points to Tiercast on synthetic links, and 0.03 to `player_at_goal`. Starvation is nearly all.

## On the tuning halves

Three sites for 600 s, seed 1. Cells are percent lost, and moves an hour.

| Rule | Synthetic | Wi-Fi | 4G | Broadband | Synthetic Mbit/s |
|---|---|---|---|---|---|
| The best baseline | 2.11, 4.3 | 2.66, 14.1 | 2.94, 17.1 | 3.80, 150 | 1,076 |
| Before | 2.45, 3.8 | 2.96, 6.1 | 3.37, 11.6 | 4.93, 80 | 938 |
| Down on three low reports | 2.40, 4.9 | 2.88, 9.0 | 3.19, 14.1 | 4.09, 80 | 941 |
| On two | 2.30, 9.5 | 2.68, 15.6 | 2.78, 26.6 | 3.08, 81 | 952 |
| On one | 2.24, 45.4 | 2.27, 66.2 | 2.29, 84.4 | 2.07, 82 | 971 |
| Headroom 1.5 | 2.35, 3.3 | 2.76, 5.1 | 3.25, 11.2 | 4.11, 61 | 951 |
| Three times the headroom above the goal's tier | 2.15, 1.8 | 2.72, 3.7 | 3.12, 9.7 | 4.87, 85 | 1,019 |
| Never above the goal's tier | 2.11, 1.2 | 2.70, 3.5 | 2.96, 7.3 | 4.62, 93 | 1,070 |
| *Fading*: two low reports in a low window, and headroom up to 2.3 on a swinging link | 2.20, 4.8 | 2.59, 7.8 | 2.90, 16.6 | 3.08, 80 | 971 |
| **Two low reports within 100 kbit/s of each other** | 2.43, 4.7 | 2.95, 6.2 | 3.34, 12.0 | 3.08, 81 | 940 |

**The gap is the price of sharing groups.** With no viewer above its goal's tier, Tiercast ties `player_at_goal` at a quarter to two fifths of its moves, and spends the same uplink.
A phone that rides a TV's group saves uplink, and starves in fades that its own tier would survive. Which an operator prefers is a policy, and no filter has both.
*Fading* comes from a local search over about 370 settings. Commit 9c37df92 has it, rewritten for the filter and not measured again.

## On the held-out halves

| Rule | Office and campus | All Wi-Fi | 4G | Broadband | Puffer | 3G |
|---|---|---|---|---|---|---|
| The best baseline | 6.22, 15.4 | 3.84, 10.6 | 1.95, 11.7 | 3.23, 133 | 27.30, 119 | 36.49, 95 |
| Before | 6.54, 8.0 | 4.06, 6.0 | 2.29, 9.1 | 3.67, 61 | 28.25, 69 | 37.54, 65 |
| *Fading* (900 s) | 6.10, 14.3 | 3.80, 10.0 | 2.03, 16.1 | 2.25, 61 | 24.19, 72 | 33.95, 56 |
| Two within 10% | 6.47, 11.4 | 4.01, 8.2 | 2.19, 14.3 | 2.24, 61 | 26.30, 74 | 36.02, 75 |
| **Two within 100 kbit/s** | 6.50, 10.7 | 4.03, 7.7 | 2.23, 10.5 | 2.24, 61 | 26.26, 74 | 35.92, 78 |

Seed 101, eight sites, 1,800 s. *Fading* and the 10% rule broke the limit on moves. *Fading* also cost 8 points at goal on 3G, and would have made the checker assume a
headroom of 2.3 for everyone. These halves were looked at three times, for six candidates, so they are no longer quite unseen; the kept rule's constant was chosen on the tuning halves.

The kept rule is not free. It adds 0.8 moves an hour on synthetic links, and costs 2.6 and 2.2 points at goal on Puffer and 3G, where viewers now sit lower.
The broadband traces are exact steps, which flatter it.
