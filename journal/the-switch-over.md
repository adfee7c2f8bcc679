# The switch-over

**Question.** For a while one build could plan either at the controllers, or [at each site](the-site-writes-its-records.md) with the controllers only storing. Only one way could stay.
[The first comparison](the-agent-plans.md) had covered overload alone, which is the case that the new way was made for. What does it cost in calm, and when controllers or agents fail?

**Decision.** Sites plan. The old way and the switch are deleted, and the last commit with both is `8b644f3f`.
Under load the old way gave wrong answers: it refused for overload in 10 of 12 runs at 600 sites, up to 253,061 requests, and had `durable` findings in two. The new way refused so in one run, on a starved host, and had no such finding.
The new way's costs are waits, of milliseconds for a link's cut and up to seconds for an operator's. We had set out to make a link's cut no slower, and at this commit **that goal is missed**.

## Method

The old way ran at `49cc6ee4`, and the new at `8b644f3f` with `TIERCAST_TEST_PLANNING=AT_SITES`. The one commit between them tunes the new way.
They took turns, three times each with no warm-up, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Every run had three controllers, standbys, 667 viewers a site on average and no added delay. A scenario kept its seed.
Each run was `tiercast run SCENARIO --controller-cores 2`, or 1 for the short evening.

| Scenario | What happens |
|---|---|
| Calm | `tools/failover_sweep.py none --sites 600 --storms 4 --every 5 --round-trip-ms 0`. Each storm cuts 60 sites to 30% of their need, by an operator and by the link in turn. |
| A failing agent | The same script with `mixed --node agent --latest-ms 0` and storms 14 s apart, for 54 s. An agent of 150 sites fails within the 10 ms before each. It is killed, paused, silently killed and killed. The third storm is an operator's, and the others the link's. |
| Restarts | Six such storms come 6 s apart, for 41 s. Within 10 ms before each, a controller is killed, paused or isolated for 1 s, so that each fault meets each kind of cut. |
| A short evening | All 600 links fall to half of their need from 10 s to 55 s of 70. From 28 s, 36% of the viewers change channel within 10 s. |
| One site for each agent | There are 12 sites of one size, with `--agents 12`. In calm each is cut once. In the other scenario, nine links are cut as their owners are killed, paused or silently killed. |

**The first run of each way is disturbed.** Its cores waited 1,690 s for the host's, against 4 to 61 s in the later runs. With one site for each agent, the first runs waited 430 s and 59 s, against 2 to 12 s.
At 600 sites the lab's own lag is often as long as a link's cut, and with a failing agent it reached seconds. Those times to fit partly measure the lab, which is why I added the small fleet.

## Results

Times are p50/p99/longest in ms, and semicolons part the three runs. "Over budget" ends at the forwarder, and the time to fit at the viewer. Cores are sums over processes. A reason or rule without a row had no case.

### Calm

| | Controllers plan | Sites plan |
|---|---|---|
| Joins | 52/1213/2574; 8.2/473/959; 7.2/534/1388 | 38/294/836; 6.7/186/448; 6.9/163/472 |
| Time to fit, link | 60/166/397; 20/31/180; 18/29/162 | 74/157/317; 33/42/249; 18/45/157 |
| Time to fit, operator | 82/128/463; 31/69/308; 35/70/254 | 130/255/347; 66/141/267; 88/131/360 |
| Over budget, link | 32/159/164; 13/24/24; 11/26/27 | 53/131/135; 28/32/33; 9.4/36/36 |
| Over budget, operator | 68/120/120; 28/65/66; 31/59/59 | 119/247/247; 45/114/115; 39/125/126 |
| Admitted | 57,518; 57,586; 57,750 | 58,040; 57,543; 58,053 |
| Refused, `OVERLOAD` | 63; 0; 3 | 0; 0; 0 |
| Refused, `BUDGET` | 104; 111; 119 | 123; 123; 148 |
| Refused, `PRIORITY` | 2; 6; 7 | 1; 2; 3 |
| `priority` findings | 0; 37; 0 | 0; 0; 0 |
| Share at goal | 0.901; 0.902; 0.902 | 0.903; 0.904; 0.904 |
| Lost viewer-seconds | 238,401; 233,026; 233,204 | 241,696; 236,161; 235,903 |
| Controllers' cores | 5.25; 5.23; 5.13 | 5.21; 4.31; 4.29 |
| Agents' cores | 4.79; 4.16; 3.87 | 5.39; 4.18; 4.33 |
| Forwarders' cores | 1.51; 1.37; 1.42 | 1.70; 1.43; 1.49 |
| The lab's cores | 3.36; 3.01; 2.76 | 3.20; 2.45; 2.56 |
| The lab's lag, p99/longest | 240/664; 39/198; 18/159 | 67/257; 19/141; 21/146 |
| Cold start, s | 16.3; 13.7; 10.4 | 21.0; 11.5; 10.8 |

### A failing agent

| | Controllers plan | Sites plan |
|---|---|---|
| Joins | 26/1384/2677; 14/12640/17383; 6.2/383/1116 | 56/4813/12493; 6.6/957/3572; 7.0/879/2327 |
| Time to fit, link | 33/158/912; 67/1038/1124; 20/116/837 | 80/223/1162; 21/143/910; 27/158/930 |
| Time to fit, operator | 112/173/1067; 91/247/1288; 34/141/1217 | 231/320/1098; 107/156/1203; 96/156/1149 |
| Time to fit where the owner failed | 113/173/1067; 157/1047/1288; 82/141/1217 | 174/278/1098; 116/157/1203; 121/161/1149 |
| Over budget, link | 26/153/153; 37/1026/1026; 16/101/112 | 50/200/200; 10/127/127; 17/111/111 |
| Over budget, operator | 99/162/162; 68/151/151; 31/99/99 | 219/279/279; 62/147/147; 88/148/148 |
| Admitted | 125,639; 124,316; 126,667 | 126,417; 125,354; 126,815 |
| Refused, `OVERLOAD` | 2; 1,823; 0 | 0; 0; 0 |
| Refused, `BUDGET` | 110; 133; 120 | 104; 129; 129 |
| Refused, `PRIORITY` | 15; 16; 22 | 3; 10; 12 |
| Critical requests refused | 0; 43; 0 | 0; 0; 0 |
| `handoff` findings | 0; 2; 0 | 0; 0; 0 |
| Share at goal | 0.937; 0.935; 0.937 | 0.936; 0.937; 0.937 |
| Lost viewer-seconds | 511,166; 519,646; 507,649 | 517,716; 510,736; 510,480 |
| Sites' changes of leader with no fault | 100; 200; 0 | 0; 0; 0 |
| Controllers' cores | 4.58; 4.89; 3.81 | 4.61; 3.39; 3.57 |
| Agents' cores | 6.32; 7.50; 5.41 | 8.01; 6.25; 6.49 |
| Forwarders' cores | 1.56; 1.55; 1.38 | 1.67; 1.43; 1.52 |
| The lab's cores | 3.43; 4.32; 2.80 | 3.75; 2.89; 3.03 |
| The lab's lag, p99/longest | 211/439; 10535/11543; 25/94 | 3860/4682; 438/690; 414/589 |
| Cold start, s | 18.5; 15.6; 11.2 | 17.5; 10.0; 12.1 |

### Restarts

| | Controllers plan | Sites plan |
|---|---|---|
| Joins | 312/14230/19087; 33/1488/3129; 16/948/2082 | 44/7324/8987; 10/1318/2542; 11/2607/5214 |
| Time to fit, link | 38/76/310; 18/41/206; 17/25/178 | 33/62/218; 23/68/188; 20/43/167 |
| Time to fit, operator | 151/2116/2171; 73/156/262; 43/100/335 | 351/2783/2908; 333/1061/1091; 497/2591/2603 |
| Time to fit where the leader failed | 45/1483/1512; 24/152/232; 25/100/335 | 237/2785/2908; 68/1061/1091; 39/2591/2603 |
| Over budget, link | 28/52/53; 9.8/26/27; 11/23/23 | 20/49/49; 20/65/65; 9.4/22/33 |
| Over budget, operator | 138/2111/2114; 69/153/154; 40/90/91 | 343/2777/2779; 326/1059/1059; 490/2587/2587 |
| Admitted | 83,108; 94,115; 94,350 | 93,622; 93,975; 94,255 |
| Refused, `OVERLOAD` | 8,780; 1,236; 190 | 0; 0; 0 |
| Refused, `CUT_OFF` | 4,415; 0; 0 | 899; 0; 0 |
| Refused, `BUDGET` | 114; 163; 187 | 220; 192; 190 |
| Refused, `PRIORITY` | 18; 15; 12 | 31; 6; 4 |
| Critical requests refused | 204; 5; 0 | 17; 0; 0 |
| Share at goal | 0.878; 0.901; 0.901 | 0.888; 0.900; 0.898 |
| Lost viewer-seconds | 431,162; 385,631; 382,980 | 464,158; 418,892; 438,298 |
| Sites' changes of leader with no fault | 100; 0; 0 | 250; 0; 0 |
| Controllers' cores | 5.30; 5.22; 5.02 | 5.22; 4.66; 4.59 |
| Agents' cores | 5.10; 4.11; 3.72 | 5.61; 4.20; 4.26 |
| Forwarders' cores | 0.97; 1.08; 1.10 | 1.31; 1.22; 1.20 |
| The lab's cores | 3.38; 2.84; 2.58 | 3.02; 2.37; 2.40 |
| The lab's lag, p99/longest | 79/440; 20/182; 8.8/171 | 15/129; 4.7/90; 5.5/108 |
| Cold start, s | 21.6; 13.3; 11.1 | 14.8; 10.3; 10.4 |

### A short evening

| | Controllers plan | Sites plan |
|---|---|---|
| Joins | 773/57377/77529; 264/8233/26919; 197/3408/12952 | 1580/17285/24379; 148/2875/4997; 407/7033/10043 |
| Time to fit, link | 180/1270/1754; 159/1210/1468; 167/1156/1424 | 168/1016/1326; 142/944/1174; 138/1009/1155 |
| Over budget, link | 67/121/139; 70/98/102; 69/87/93 | 74/112/123; 40/87/104; 53/107/107 |
| Admitted | 57,949; 146,441; 187,273 | 297,853; 299,526; 299,626 |
| Refused, `OVERLOAD` | 253,061; 162,007; 119,006 | 1,239; 0; 0 |
| Refused, `BUDGET` | 246; 1,350; 2,205 | 3,778; 4,528; 4,566 |
| Refused, `PRIORITY` | 45; 178; 316 | 2,421; 1,412; 1,627 |
| Critical requests refused | 4,507; 2,523; 1,519 | 3; 0; 0 |
| `durable` findings | 431; 82; 0 | 0; 0; 0 |
| `priority` findings | 12,274; 1; 4 | 339; 0; 22 |
| Share at goal | 0.706; 0.730; 0.733 | 0.724; 0.733; 0.727 |
| Lost viewer-seconds | 781,693; 690,019; 667,426 | 669,222; 653,298; 653,486 |
| Sites' changes of leader with no fault | 150; 150; 200 | 200; 0; 400 |
| Controllers' cores | 2.96; 2.88; 2.80 | 2.98; 2.68; 2.87 |
| Agents' cores | 4.90; 3.79; 3.63 | 6.86; 4.77; 5.15 |
| Forwarders' cores | 0.62; 0.77; 0.92 | 0.95; 1.21; 1.14 |
| The lab's cores | 3.44; 2.73; 2.64 | 3.13; 2.49; 2.58 |
| The lab's lag, p99/longest | 172/728; 11/594; 5.8/533 | 16/409; 4.9/328; 7.2/383 |
| Cold start, s | 81.6; 40.1; 54.6 | 26.8; 17.9; 17.0 |

### One site for each agent

No run had a finding, or a refusal for any reason but those below.

| Calm | Controllers plan | Sites plan |
|---|---|---|
| Joins | 12/49/135; 5.7/23/84; 5.3/28/48 | 4.9/14/52; 4.6/18/49; 4.6/17/32 |
| Time to fit, link | 12/18/51; 5.8/7.5/38; 6.0/8.5/35 | 7.6/9.9/63; 8.0/12/62; 8.2/12/63 |
| Time to fit, operator | 15/32/50; 9.9/19/37; 9.2/19/37 | 16/47/48; 17/47/69; 15/47/63 |
| Over budget, link | 11/18/18; 5.5/7.2/7.2; 5.9/8.2/8.2 | 5.4/6.6/6.6; 5.4/7.3/7.3; 5.5/7.5/7.5 |
| Over budget, operator | 15/24/24; 9.3/18/18; 8.2/19/19 | 11/44/44; 13/46/46; 12/45/45 |
| Admitted | 805; 809; 823 | 790; 826; 836 |
| Refused, `BUDGET` or `PRIORITY` | 10; 3; 7 | 5; 3; 7 |
| Share at goal | 0.777; 0.782; 0.777 | 0.781; 0.781; 0.783 |
| Controllers' cores | 2.62; 1.95; 1.80 | 1.58; 1.67; 1.62 |
| Agents' cores | 1.70; 1.27; 1.18 | 1.32; 2.63; 2.64 |
| Forwarders' cores | 0.72; 0.49; 0.46 | 0.64; 1.60; 1.64 |
| The lab's cores | 1.08; 0.77; 0.76 | 0.77; 0.80; 0.87 |
| The lab's lag, p99/longest | 3.2/26; 0.4/10; 0.4/9.9 | 0.5/11; 1.6/23; 2.0/21 |

| A link's cut as its owner fails | Controllers plan | Sites plan |
|---|---|---|
| Joins | 12/374/971; 5.7/149/525; 5.3/137/545 | 5.4/139/505; 4.5/135/540; 4.5/141/527 |
| Time to fit | 62/200/668; 51/61/577; 52/60/502 | 87/102/502; 92/107/509; 87/106/504 |
| Its medians in the three kills | 33 to 72; 26 to 30; 20 to 38 | 24 to 35; 20 to 27; 22 to 29 |
| In the six pauses and silent deaths | 59 to 196; 51 to 59; 49 to 57 | 86 to 101; 91 to 107; 86 to 104 |
| Over budget | 57/110/110; 50/58/58; 51/56/56 | 85/101/101; 90/107/107; 86/103/103 |
| Admitted | 1,259; 1,351; 1,325 | 1,376; 1,374; 1,195 |
| Refused, `BUDGET` or `PRIORITY` | 4; 6; 6 | 6; 4; 16 |
| Share at goal | 0.852; 0.851; 0.851 | 0.853; 0.851; 0.851 |
| Controllers' cores | 2.14; 1.78; 1.69 | 1.65; 1.42; 1.48 |
| Agents' cores | 3.67; 2.99; 2.82 | 3.64; 3.65; 4.82 |
| Forwarders' cores | 0.78; 0.53; 0.48 | 0.97; 1.04; 1.69 |
| The lab's cores | 1.03; 0.79; 0.72 | 0.96; 0.81; 0.82 |
| The lab's lag, p99/longest | 34/183; 0.9/25; 0.7/24 | 1.8/22; 1.4/26; 2.5/28 |

## Where the new way is worse

These figures are from the second and third runs. None of the causes was traced.

| Case | Old | New | Likely cause |
|---|---|---|---|
| An operator's cut as a controller fails, p99 | 100 to 156 ms | 1.1 to 2.6 s | It waits for a commit, and so for a leader. Before, any replica passed it on. The worst storm was the one whose controller was isolated. Those runs lost 9 to 14% more viewer-seconds. |
| An operator's cut in calm, p50 | 9 to 10 ms alone, 31 to 35 in a storm | 15 to 17 ms, and 66 to 88 | The commit. The small fleet's first cut took 46 ms against 18, perhaps because controllers no longer rehearse. |
| A link's cut as its owner is paused or silently lost | 49 to 59 ms | 86 to 107 ms | The standby waits for a pulse to be 100 ms late. It used to act on a cut that had stood for 40 ms. |
| A link's cut in calm, p50 for a lone site | 6 ms | 8 ms | The uplink fits as soon as before, so the time goes after the install has been sent. |
| The same in a storm, p99 | 29 to 31 ms | 42 to 45 ms | |
| Agents' cores in the short evening | 3.6 to 3.8 | 4.8 to 5.2 | They plan, and admit 1.6 to 2 times as many requests. |
| Agents' and forwarders' cores in the small, calm fleet | 1.6 to 1.8 | 4.2 to 4.3 | The rehearsal at the start may reach into so short a run. The first run did not show it. |

Behind starved controllers the new way is better, but not yet right. It had 339, 0 and 22 `priority` findings, and joins waited for seconds.

## What I expected wrongly

A prototype that only stored had taken 40% of the old controllers' CPU. The real ones take 83% in calm, and a single core each is still nearly full in the short evening. They do admit far more with it, and the audience joins in 17 s where it took 40 to 55.
