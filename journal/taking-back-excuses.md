# Taking back the checks' excuses

## The problem

A review of 0.3.0's checks found false alarms, and several allowances that were wider than the case that they were made for. Each false alarm now has a test in which the same rule still catches
the real fault. Each allowance was removed outright first, and narrowed only if the product then failed by design. All figures are measured.

## False alarms

| Alarm | Cause | Change |
|---|---|---|
| A mend rises unmeasured | A cut inside a snapshot was credited to the viewer's open request to leave | Only a request for that channel counts. This also catches rises that passed before |
| A refused request took effect | When a fallback was lost, a viewer was put back on its former channel | It stays on its channel |
| A lower priority takes kept room; in the outside check, a mend rises unmeasured | A fallback overtook the mend, which had started from the tiers before it | Those tiers count, for a mend that a later mend of its install replaces |
| An ended cut lowered a viewer | The mend had lowered it for a higher priority's request, and a leave in the same install freed the room | The mend is judged by the room that it had |
| The same | The site had forgotten its table before the cut-off began, and had not had it back | The stated limit counts from the loss of the table |
| A mend rises unmeasured | It gave an undelivered join its guess, which a snapshot hid, with two records between | The guess counts until the channel is delivered |
| A raise is late | The site fell back for an operator's cut that its answer did not commit. That dip undid a recovery, and earns the longer hold | The fallback's budget counts as a cut |
| The same | Equals had taken the room that the viewer waited for, and what was left had come with a later rise | The wait counts from that rise |
| A mend rises unmeasured | It left a viewer on its installed tier, and a repeat of its request had been given less | The installed tier counts |
| A mend lowers a viewer | A standby had put back an older table, with a tier that `fresh` forbade | The viewer has no right to more than was last installed |
| A waiting viewer's room was taken | Its leave had been refused as too old, and it had long stopped reporting | A viewer that has asked to leave is unmeasured |
| A forwarder lost a saved fallback | Its disk had been emptied while full, so what the agent put back was never saved | The loss of a disk counts until that disk can be written again |
| A leader had lost a write | It had just been deposed, and passed on its successor's records before it announced the new term | Its next presence must still show the old term |
| In the outside check, a mend gives room to basic viewers | It took back a lowering that was never delivered | Only more than a viewer held is a gain |

A second reader found three of these changes wider than their cases. A fallback's own answer had the excuse of an overtaken mend whenever any record followed it. A hidden guess excused even a parking.
And the rolling upgrade's allowance for late raises also matched the text of a wrong lowering. All three were narrowed.

## Allowances

| Allowance | What became of it |
|---|---|
| A record behind a fallback may treat everyone as unmeasured | Removed. It hid nothing in 2,000 seeds each of `fallback` and `restore` |
| A new agent may refuse the old join of a viewer that has left | Removed. All four parts of the outside check, with 211,000 requests, never used it |
| A silent viewer with any loss has no claim, in the fuzzer | The claim is judged by its rate alone |
| A dropped report is no measurement | It stays, but a run fails if agents with no fault drop over 2%. A bound on `unread_report_share` itself would fail a run for a paused agent |
| The video demo need have no bystander | It must again. With a third of the audience critical, 29 of 30 simulated seeds have one, against 17. The demo has the default seed |
| Requests' clocks start again at each fallback | See below |
| Any wait for a core stops all the outside check's clocks | See below |

### Pinned seeds

`SimulationTest` replayed ten seeds that had once failed. Any change of timing gives a seed another history, and three of them passed without their fixes. Two of their safeguards already had scripted tests.
`FallbackSafeguardsTest` and `ContinuityTest` now script five more, and each of those failed with its safeguard taken out. The last, that the leader uses no measurements under a fallback, went with the redesign of the mend.

### Requests behind slow syncs

The first limit was two syncs at the 99th percentile, or 1,550 ms with syncs of 500 ms. **The product misses it:** seeds 1 to 8 give 1,266 to 1,789 ms, and four are over. The forwarder takes no record
before a fallback's answer, and the answer may just miss the sync of a request that is on its way. Only delivering records under a fallback would end that.
So the test now limits every request's real wait: two syncs, or three if a fallback overtook it. Those that none overtook have the first limit on their own.
We also tried two syncs from the fallback as a limit for every request. It failed 1 of 24 runs, which we did not trace, so that stays a limit on the 99th percentile.

### Waits for a core

Only the nodes concerned count now: the site's agents for an answer, its forwarder for a handoff, and at most those and the controllers. That alone is no cap, since an agent can be starved for 45 s.

| Run | Worst site's share | Its worst 10 s |
|---|---|---|
| `lone`, alone on 8 cores | 15% | 5.5 s |
| `standbys`, alone on 8 cores | 37% | 7.5 s |
| Two parts on 8 cores | 58 to 79% | 9.8 s |
| The short run on 3 busy cores | 67 to 84% | 9.0 to 9.8 s |

We first spoiled a run for over 5 s in any 10 (`7856b631`). That spoiled every run, since nodes that start take all the cores. Now a case is excused for at most 5 s, and a share above a half spoils the run.
A spoiled run has no cap, so that a slow machine gives no false finding, and it does not pass. The build reports its short run as skipped then, though a broken promise still fails it.
