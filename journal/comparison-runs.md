# Runs against the alternatives

[The manual](../docs/comparison.md) describes the rules. These runs are of 0.2.0, but for the one at half of need, which was repeated for 0.3.0.
Moves and reversals are per viewer-hour. All use seed 101, which played no part in tuning.

## With budget to spare

`./tiercast compare scenarios/quality/evening.yaml --seed 101`: 4,990 viewers at 8 sites for 30 minutes, on synthetic links.

| Rule | Mbit/s per site | At goal | Mean score | Moves | Reversals |
|---|---|---|---|---|---|
| `tiercast` | 836 | 97.2% | 4.17 | 3.9 | 0.05 |
| `naive` | 2,225 | 90.7% | 4.22 | 515.8 | 489.59 |
| `player`, `router` | 1,854 | 97.3% | 4.33 | 5.7 | 2.69 |
| `player_tv_capped` | 1,541 | 97.3% | 4.28 | 5.7 | 2.69 |
| `player_at_goal` | 971 | 97.4% | 4.13 | 4.2 | 1.97 |
| `optimum` | 815 | 98.5% | 4.25 | | |

Tiercast spends 2.6% more than the optimum and 45% of what `player` does. It stops at the goal of 4.0, so `player`'s mean
score is higher. With `reports: {paced: 1}` added, so that no viewer can measure its link, Tiercast has the same uplink,
97.1% at goal, 4.5 moves and 0.14 reversals.

## On recorded links

The same command with `--link 'all=PATH'`, which puts TVs on the traces too. Each cell has `tiercast`, then `player`.

| PATH | Mbit/s per site | At goal | Moves | Reversals |
|---|---|---|---|---|
| `wifi_solis/*{office,campus}*[13579].txt` (held out) | 830 / 1,941 | 92.2% / 89.6% | 8.0 / 61.7 | 0.06 / 31.56 |
| `lte_belgium/*[13579].json` (held out) | 820 / 1,942 | 97.2% / 95.0% | 9.1 / 40.7 | 0.08 / 15.11 |
| `wifi_solis/*office*` | 840 / 1,735 | 88.4% / 84.5% | 16.0 / 105.1 | 0.20 / 47.56 |
| `wifi_solis/*campus*` | 807 / 1,920 | 95.9% / 94.8% | 2.8 / 19.5 | 0.00 / 9.45 |
| `broadband_fcc` (step changes) | 749 / 1,682 | 86.7% / 84.2% | 70.4 / 101.9 | 4.13 / 9.70 |
| `puffer` | 327 / 324 | 50.7% / 47.2% | 69.6 / 127.1 | 8.46 / 51.73 |
| `hsdpa_norway` | 243 / 242 | 39.9% / 40.9% | 65.6 / 95.5 | 4.33 / 26.55 |

The filter was tuned on the even-numbered Wi-Fi and LTE traces and on the last three sets. On the office traces alone, TVs
make the most moves (20.1; phones 11.8). The last two sets are slower than most goals need. There Tiercast saves no uplink,
and `naive` is at goal more often (66.8% and 52.0%), at about 600 moves an hour.

## At half of need

`./tiercast compare scenarios/quality/half-need.yaml --seed 101`

| Rule | At goal | Critical | Premium | Standard | Basic | Dark | Mean score | Moves | Reversals |
|---|---|---|---|---|---|---|---|---|---|
| `tiercast` | 65.8% | 97.6% | 96.7% | 58.6% | 55.7% | 0.02% | 3.89 | 21.8 | 3.85 |
| `naive` | 10.6% | 11.3% | 10.9% | 11.0% | 9.5% | 0% | 3.54 | 95.0 | 57.29 |
| `player` | 10.9% | 11.6% | 11.1% | 11.2% | 9.7% | 0% | 3.55 | 6.3 | 0.13 |
| `router` | 43.7% | 97.7% | 75.1% | 36.0% | 32.8% | 54.8% | 2.49 | 17.5 | 6.43 |
| `optimum` | 66.2% | 99.0% | 98.0% | 59.2% | 54.5% | 0% | 3.93 | | |

Tiercast has 38% of `player`'s viewer-seconds below goal, and parks nobody. It refuses a tenth of `basic`'s requests while a higher priority waits
to be raised, and a viewer whose channel change is refused is judged on the channel that it keeps. The optimum
refuses nobody, and minimises squared shortfalls, not the number below goal. Under a lasting
shortage Tiercast moves viewers over three times as often as `player`, because it keeps spending the whole budget as the audience changes.

## When the uplink dips or flaps

Both scenarios have steady links and a still audience. Run them with `--seed 101 --json`.

| Scenario | Figure | `tiercast` | `player` |
|---|---|---|---|
| `quality/dip.yaml`: 30% of need for 25 s | Most moves of one viewer, down and up | 1 and 2 | 1 and 1 |
| | Seconds until 95% are back at goal, worst site | 8.5 | 0 |
| `quality/flapping.yaml`: to 30% and back every 1 to 20 s, for ten minutes | Most moves of one viewer | 6 | 60 |
| | Seconds until 95% are back at goal, worst site | 36.5 | 5 |
| | Seconds over budget | 0 | 0 |

## Traces

These are other people's, and are not shipped. The folder names above are local ones.

| Folder | Measured by | Taken from |
|---|---|---|
| `wifi_solis` | Gerui Lv, Beijing, 2023 | github.com/GreenLv/Solis-WiFi-Trace, `traces/` |
| `lte_belgium` | J. van der Hooft and others, Ghent University | github.com/UMass-LIDS/sabre, `example/mmsys18/4Glogs` |
| `hsdpa_norway` | H. Riiser, P. Vigmostad, C. Griwodz and P. Halvorsen | the same, 40 of `3Glogs` |
| `broadband_fcc` | The US FCC's Measuring Broadband America | the same, 100 of `hd_fs` |
| `puffer` | Stanford's Puffer, processed by N. Kan and others | github.com/confiwent/Real-world-bandwidth-traces, 80 of `puffer_220218/test_traces` |
