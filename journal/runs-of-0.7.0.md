# The runs of 0.7.0 on one machine

This code was still called 0.6.0 then, and is so below. It is not the release of that name.

[The manual](../docs/performance.md#speed) has the headline. This note has every run, and says where the release is worse than its baselines.

Each comparison had a fresh virtual machine with 32 cores of an AMD EPYC. The two builds took turns, three times each with no warm-up, and each was measured by its own lab.
Times are p50/p99/longest in ms, and semicolons part the runs. Cores are sums over the controllers, agents, forwarders and the lab's viewers, in that order.
*Host wait* is how long the machine's cores waited for the host's. It moves the tails more than most changes of ours do, so **figures from different sections cannot be compared**.
Fleets of 600 sites ran as `tiercast run SCENARIO --controller-cores 2 --agents 4 --lanes 2 --json`.

## Against 0.5.0, at `d3af5307`

```sh
tools/failover_sweep.py mixed --sites 600 --cut 12 --storms 12 --every 6 --seed 50417 > restarts.yaml
# short-evening.yaml has 600 sites, a round trip of 10 ms and the seed 61873.
tools/failover_sweep.py mixed --node agent --sites 12 --cut 1 --by link --latest-ms 0 \
  --storms 9 --every 6 --spread 0 --seed 8821 > owner.yaml   # run with --agents 12 alone
```

No run broke a promise. Over the three scenarios, the host wait was 2,581; 205; 5 s for 0.5.0, and 2,058; 9; 4 s for `d3af5307`.

| `restarts` | 0.5.0 | `d3af5307` |
|---|---|---|
| A link's cut | 25/58/194; 11/18/52; 6.3/12.5/44 | 25/58/172; 6.6/12.5/66; 7.9/15.5/92 |
| Until its uplink fits, p99 | 44; 17; 8.9 | 56; 12; 13 |
| An operator's cut | 74/234/295; 31/135/168; 25/66/109 | 577/2091/2124; 152/701/721; 383/1171/1199 |
| Its p99 in the two kills | 234, 135; 86, 36; 67, 27 | 604, 908; 424, 134; 395, 173 |
| In the two isolations | 135, 44; 135, 29; 53, 23 | 1388, 339; 231, 119; 1171, 881 |
| In the two pauses | 157, 44; 38, 38; 30, 26 | 2092, 742; 702, 355; 424, 990 |
| Joins | 159/3097/10658; 33/1233/4272; 19/500/2183 | 121/2925/7197; 20/485/2107; 21/1016/2236 |
| Refused, of about 178,000 | 5,525; 662; 84 | 1,004, of which 938 as cut off; 78; 82 |
| A restart until ready, s | | 20 to 26; 10 to 18; 12 to 14 |
| Sites' changes of leader with no fault | 100; 50; 0 | 0; 0; 0 |
| Cores | 5.0/4.5/1.0/3.2; 4.8/4.0/1.1/2.8; 4.3/3.4/1.1/2.5 | 5.1/5.2/1.2/2.7; 4.6/3.8/1.3/2.0; 4.8/4.1/1.4/2.1 |
| Share at goal | 0.952; 0.955; 0.955 | 0.949; 0.955; 0.953 |
| The lab's lag, p99 | 26; 3.2; 2.4 | 18; 3.1; 2.9 |

| `short-evening` | 0.5.0 | `d3af5307` |
|---|---|---|
| Cuts | 404/2314/2732; 145/966/1333; 163/1384/1666 | 401/2193/2671; 186/1288/1529; 165/1265/1487 |
| Until the uplink fits | 341/500/500; 84/107/107; 50/88/89 | 226/385/385; 96/240/240; 83/129/152 |
| Joins | 89/2490/7729; 32/473/3320; 38/764/2671 | 122/1315/3467; 24/271/2279; 25/259/1514 |
| Admitted | 180,041; 299,676; 297,780 | 299,447; 299,670; 299,769 |
| Refused | 128,485; 6,605; 7,161 | 6,227; 5,810; 5,746, all for budget or priority |
| Cores | 4.83/4.94/1.43/3.5; 3.64/3.66/1.41/2.7; 4.11/4.13/1.52/3.0 | 4.19/6.05/1.75/2.9; 3.82/5.29/1.79/2.4; 3.81/5.44/1.89/2.5 |
| Share at goal | 0.733; 0.735; 0.734 | 0.734; 0.735; 0.736 |
| The lab's lag, p99 | 1,130; 7.0; 10 | 466; 17; 7.0 |

The newer lab marked all three of its evenings as doubtful measurements. I did not keep its reasons.

| A link's cut as its owner fails | 0.5.0 | `d3af5307` |
|---|---|---|
| Time to fit | 63/71/643; 54/62/513; 53/61/531 | 46/58/1239; 35/58/1622; 37/48/513 |
| Its p99 in the three kills | 42 to 53; 22 to 29; 27 to 35 | 39 to 44; 32 to 37; 28 to 31 |
| In the six pauses and silent deaths | 66 to 71; 54 to 62; 54 to 61 | 46 to 58; 32 to 58; 36 to 48 |
| Joins | 20/52/599; 15/31/426; 17/66/559 | 17/29/350; 16/39/568; 16/32/443 |

So the loss of 40 ms that [the switch-over](the-switch-over.md) had here is gone. The slowest single viewer was later in two runs, which I did not trace.

## Against the first working version, at `8e1e5afd`

This is `scenarios/peak.yaml` with 600 sites, for 40 s, with the seed 61129. It has no fault.

| | `9187fbc` | `8e1e5afd` |
|---|---|---|
| An operator's cut of 60 sites, at 10 s | 213/310/354; 226/401/457; 217/363/406 | 392/626/688; 359/732/815; 204/346/369 |
| A cut of 60 links, at 20 s | 98/157/214; 157/265/299; 142/197/247 | 42/52/261; 39/53/205; 23/32/231 |
| Joins | 17/70/365; 17/122/384; 16/107/411 | 40/530/1562; 21/308/1244; 22/212/662 |
| Cores | 3.9/3.7/1.7/2.6; 4.0/3.5/1.7/2.5; 3.8/3.5/1.7/2.5 | 5.5/5.9/1.9/2.9; 4.6/4.7/1.8/2.4; 4.9/4.9/1.8/2.5 |
| The three controllers' memory, GB | 2.2; 2.1; 2.2 | 5.2; 5.9; 5.9 |
| `priority` findings | 32; 0; 0 | 0; 0; 0 |
| Sites' changes of leader | 0; 200; 0 | 0; 0; 0 |
| Share at goal | 0.931 in each | 0.927 in each |
| Cold start, s | 14; 14; 14 | 16; 12; 12 |
| Host wait, s | 49; 25; 19 | 288; 49; at most 48 |

## History on and off, at `6d66390f`

The same `peak` ran for 45 s, with two more cuts of 60 sites. For "off", the default of `--history-days` was built as 0. No run broke a promise, and the host wait was at most 4 s.

| | Off | On |
|---|---|---|
| Joins | 17/104/571; 17/99/479; 17/91/438 | 17/117/561; 17/114/518; 17/87/362 |
| An operator's cut at 10 s | 88/175/265; 122/146/339; 86/126/310 | 107/127/239; 116/133/230; 113/132/276 |
| Links' at 20 s | 19/29/169; 25/34/132; 19/30/195 | 21/32/126; 19/41/165; 22/29/164 |
| An operator's at 35 s | 40/50/203; 35/58/182; 48/64/238 | 37/47/193; 37/69/170; 44/73/177 |
| Links' at 41 s | 21/28/162; 25/39/208; 38/48/143 | 18/25/162; 28/43/194; 18/31/136 |
| Controllers' cores | 2.93; 3.11; 3.03 | 3.54; 3.62; 3.55 |
| In their calmest 5 s | 2.14; 2.26; 2.26 | 2.41; 2.57; 2.41 |
| In their busiest | 4.37; 4.52; 4.49 | 5.71; 5.83; 5.62 |
| Their memory, GB | 4.6; 4.5; 4.6 | 6.8; 6.9; 6.8 |
| Cold start, s | 11.6; 11.8; 11.6 | 11.9; 12.0; 11.1 |

At p99 the ranges overlap in every row of waits. Joins were 13 and 15 ms slower in two pairs, and 4 ms quicker in the third, so three pairs cannot rule out a cost of that size.
I had blamed the history for the slow joins of the last section, and that was wrong. It does fill the controllers' six cores for about 5 s after the cold start.

## Takeovers, wakes and boxes, at `0e1e1956`

The seeds were 734411 to 734413, the round trip was 10 ms, and `run` chose the sizes. No run broke a promise.

- In the first scenario, the agent of site 0 among 60 sites is killed at 15 s of 20.
- In the mass wake, 80% of the viewers at every second site of 100 wake after 12 s. Their links are halved 0.2 s later, and a second after the wake 60% renew their tickets.

| | `16b4a4f0` | `0e1e1956` |
|---|---|---|
| Joins whose agent is killed | 19/321/341; 17/295/317; 17/315/338 | 140/317/349; 111/267/275; 141/301/347 |
| The wake's joins | 1593/3942/4706; 199/2654/4833; 2312/5435/5820 | 224/1208/2107; 559/1610/2638; 307/1615/2601 |
| Its cuts | 148/180/448; 72/97/1471; 97/189/816 | 84/114/959; 92/110/903; 130/150/1409 |
| Unread reports, % | 2.9; 4.2; 7.2, and each run failed | 0.03; 0.4; 1.2 |

The lab doubted all six wakes, whose requests it sent 96 to 137 ms late at p99. The worse median after a kill led to `9518f59e`, which was not timed here.

A site of 24 viewers with real video had its link cut to 70%, 45% and 25% of its need, at 15, 20 and 25 s. With no box, the time to fit at p50/p99 was 10.5/14.9; 6.1/7.2; 5.9/7.9.
With four boxes, in turn, it was 8.5/10.3; 8.6/11.2; 7.3/13.8. Those lie within the range without boxes, but two pairs of three were 4 and 6 ms slower at p99.

## Controllers alone, at `0e1e1956`

These are single runs of `tools/controller-load.sh`, with `SITE_HEAP=16g` and 14 or 20 cores for the sites. The burst is in the fifth span.

| Set-up | Controllers' cores in each 5 s | Joins | A cut's record | Cold start, s |
|---|---|---|---|---|
| Three of 4 cores, 3,000 sites, `--lanes 3000 --standbys 1` | 11.6, 11.5, 11.2, 11.1, 11.8, 11.1, 11.3, 11.2 | 38/347/863 | 77/249/290 | 27 |
| The same on 20 links | 5.6, 7.9, 5.4, 4.7, 9.9, 6.7, 4.3, 4.2 | 6.7/174/612 | 61/168/169 | 6 |
| Three of 2 cores, 1,000 sites | 5.4, 4.7, 4.0, 3.1, 4.9, 3.1, 3.7, 2.6 | 6.2/268/531 | 49/196/202 | 7 |
| Nine of 2 cores, 3,000 sites (`CONTROLLERS=9`) | 6.7, 8.2, 5.5, 6.6, 5.3, 4.4, 6.6, 6.7 | 3484/10904/14811 | 4809/7389/7393 | 39 |

With a link for each agent, controllers of four cores are nearly full even in calm.

**Nine controllers did not scale.** Of 240 sites' cuts, 171 went unanswered, and 68,229 appends were repeated. Yet the controllers used a third of their cores, and the sites 1.2 of 14.
I suspected their one disk, and ran it again at `cfaf4f3d` with the data in memory. That run met its time limit after 15 s of measuring, with the same cores: 6.9, 8.5 and 5.4. So it is probably not the disk.
I do not know whether the product or the synthetic sites are at fault. Real agents with `controllers: 9` would tell. [The script was at fault](bugs/nine-controllers-trial-starved-its-sites.md).

## Against 0.5.0 again, at `cfaf4f3d`

The manual has these runs. The evening was cut short at 45 s, so it lacks the recovery, and its mean cores are higher. The host wait was 358; 104; 2 s for 0.5.0, and 605; 7; 2 s for `cfaf4f3d`, whose first figure includes the nine controllers.

| `restarts` | 0.5.0 | `cfaf4f3d` |
|---|---|---|
| A link's cut | 8.9/23/109; 7.2/18/57; 6.6/15.4/50 | 16/66/216; 7.9/13/88; 6.5/12/101 |
| An operator's cut | 60/380/414; 42/87/118; 24/72/90 | 443/1910/1944; 262/1067/1085; 174/1185/1195 |
| Joins | 76/1619/8651; 26/720/2224; 20/398/1037 | 57/2134/4157; 22/688/1644; 18/384/2048 |
| Refused | 1,637; 82; 84 | 79; 74; 72 |
| A restart until ready, s | | 14 to 21; 13 to 14; 11 to 14 |
| Sites' changes of leader with no fault | 150; 150; 0 | 0; 0; 0 |
| Cores | 5.2/4.6/1.1/3.1; 4.6/3.9/1.2/2.8; 4.3/3.5/1.2/2.5 | 5.2/5.0/1.3/2.5; 5.1/4.4/1.4/2.2; 4.8/3.8/1.3/1.9 |
| Share at goal | 0.955 in each | 0.952; 0.954; 0.955 |
| The lab's lag, p99 | 6.2; 6.4; 2.4 | 20; 6.0; 3.2 |

| `short-evening` | 0.5.0 | `cfaf4f3d` |
|---|---|---|
| Cuts | 186/1431/1605; 135/1544/1740; 151/1418/1637 | 202/1656/2053; 220/1184/1587; 173/1240/1476 |
| Until the uplink fits | 119/212/217; 90/141/217; 69/162/165 | 72/169/174; 69/144/149; 108/145/147 |
| Joins | 89/1231/3557; 55/842/2716; 32/678/2861 | 68/707/2548; 31/626/1999; 24/146/1045 |
| Refused | 8,398; 6,617; 5,713 | 5,225; 5,197; 5,066, all for budget or priority |
| `priority` findings | 0; 2; 2 | 0; 0; 0 |
| Cores | 4.99/4.67/1.52/3.2; 4.31/4.24/1.51/2.9; 4.34/4.10/1.53/2.9 | 5.29/6.75/1.93/3.1; 4.94/5.99/1.90/2.6; 4.71/5.51/1.95/2.5 |
| Share at goal | 0.722; 0.722; 0.721 | 0.719; 0.723; 0.722 |
| The lab's lag, p99 | 243; 93; 163 | 366; 68; 60 |
| Datagrams that its viewers' sockets dropped | 58,843; 56,307; 63,111 | 106,025; 46,840; 70,686 |

Those drops probably explain why the evening's last viewers hear of the cut a second after the uplinks fit, under both releases.

## Promises on five cores, at `0056c255`

All processes shared five cores of a busy virtual machine, with their data in memory, as `tiercast run SCENARIO --sites N --seed S`. Three seeds of each scenario were planned, and these four runs are all that there was time for.

| Scenario | Sites; viewers | Seed | Broken promises | Refused for overload | Joins' p99, ms | The lab's lag at p99, ms | Verdict |
|---|---|---|---|---|---|---|---|
| `short-evening` | 90; 58,672 | 910001 | 0 | 0 | 4,833 | 4,608 | No pass: 2.3% of reports unread |
| `short-evening` | 60; 39,956 | 910002 | 0 | 0 | 170 | 346 | Pass |
| `restarts` | 60; 40,973 | 910011 | 0 | 0 | 1,090 | 14 | Pass |
| `mass-wake` | 60; 35,305 | 910021 | 0 | 0 | 7,803 | 2,273 | No pass: 5.9% of reports unread |

In both runs that did not pass, the lab itself ran seconds late, so five cores do not carry those sizes. Simulations also ran beside the start of the wake.

I looked for [the lowering out of turn at full size](the-chain-at-full-size.md) in the simulator, with three sites of 667 viewers at half of their need, of whom 80% changed channel. Five faults of the controllers had two seeds each: syncs of 4 s, spells of 1.2 s syncs, and a twentieth of a core with stops, with paused leaders, or with killed leaders.
Requests waited up to 24 s, and no run had a finding, even when the checker was told of no fault. One is now in `OverloadedControllersTest`. That does not clear the full size, whose histories I did not have, so the known issue stays. Starved agents under the checker are the next thing to try.
