# The findings of 0.4.0

These are the wrong answers that we knew of in 0.4.0. [The README](../README.md#known-issues) has those that are still open. [The manual](published-for-0.5.0.md#the-promises) has the size of the last campaigns, and the goals of speed that are missed.
A seed replays its finding only at the commit that is named, since any change to timing gives it another history.

## The simulation and the fuzzer

All of these break `priority`. The seeds replay at `e651b657`, unless another commit is named.
Three trial fixes are in the history, but not in the product, since they lack scripted tests: `602ad999` cures the late raise, `223f4de4` the fuzzer's seed, and `47fcd6b7` the checker's mistake.

| Seed | Finding | What is known |
|---|---|---|
| Default 3038001855 | Room is kept for a refused request for over 10 s, so a lower priority is refused. | The 10 s run on the agent's clock, which stood still during a pause of 9.2 s. The leader should move the holds' clock on by the time that was lost, as it does for a new owner. That is untried. |
| `long` 3037100054 | A lower priority's join takes the room of a viewer whose reports are sparse. | The viewer's ceiling was only one tier up and counted as its goal, so no more room was kept. By our reading, the rule for a slow viewer's lone report set it. Such a state should keep the claim, which is untried. |
| `long` 3048000053 | A basic viewer is raised after 12.7 s, where 11 are allowed. | A review left the viewer to its timer because the site was restless. It then ended that spell by regrouping, which stopped the timers until the next review. Reviewing again at once cured the seed in a trial. |
| Fuzzer, `silence` -308998693 | A basic viewer is not raised into free uplink in time. | Its priority was offered room that needed a regrouping, so the draft was rejected and it got nothing. Offering it the room that needs none cured the seed in a trial. |
| `lines` 3007100602; default 2310000021, at `511b6b9e` | A premium viewer loses room or is lowered just after a cut-off. | We take this for the checker's mistake. The agent was killed during the cut-off, so the takeover came later than the 8 s that the checker allows. Allowing for that cleared both histories in a trial. |
| One `fallback` seed, on a build that was not kept | A mend leaves a viewer low until it is measured. | The site had lost its forwarder and its owner together, so it could not know whether it had installed a lowering that was on its way. [The mend obeys `fresh`](last-wrong-answers.md#what-is-left). |

## Real processes

The first seven rows are of the frozen build or later. The rest came before the last fixes.

| Run | Finding | What is known |
|---|---|---|
| [The full fleet](runs-of-0.4.0.md#the-full-fleet), on busy machines | 10 to 1,523 of `priority` in a run of storms, and 92 to 930 needless takeovers. | Not traced. Those that we read are late raises, and lowerings for a viewer's link that its reports do not bear out. |
| The same, with all sites cut; with an agent failing | 28,978 of `priority`, 2,041 of `durable` and 1 of `fresh`; 1,100 of `priority` and 1 of `fresh`. | Not traced. The `durable` ones that we read are fallbacks that took over 5 s to reach the ledger. The lab ran 1.5 and 2.9 s late. |
| Random faults at calm sites, on 4 starved cores | 7 findings in 2 runs of 3, one of them `fresh`. | Two are records that were never delivered, which the checker seems to date too late. Five are lowerings for the link after an outage, and were not traced. |
| The independent check's short run, on 3 or 4 cores | A basic viewer's change was refused though it added no uplink (seed 5111846). Three more runs failed with no broken promise. | The refusal was not traced. In the others a fault did not fire, or the harness waited in vain for a takeover. Most runs on so few cores are spoiled. |
| `tiercast demo` on 2 cores that other programs also used | 2 of `durable`, for fallbacks that reached the ledger late. | The lab ran 4 s late. Eight runs on 2 cores of their own kept every promise. |
| `StandbyIT`, beside three other test runs | It failed once, since the standby had taken the site with no fault. | Not traced. It is probably a needless takeover while another agent started. |
| A site of 50,000 under repeated link cuts, on a busy machine | 12 changes of leader with no fault, and a check that had not ended after 100 s. | Not traced. |
| The independent check's part `fallbacks`, at `5c79792a` | 79 of 30,394 requests had no answer within 2 s. Those that we read waited about 4 s. | The site was cut off, and its owner and forwarder were killed within 45 ms. By our reading, the forwarder died before it had told the standby that the owner was gone. Nobody then stands in until one of them is back, as in 0.3.0. The answers were late, and none was wrong. |
| Its short run, on a starved machine | An agent that had just restarted stood still for 1.8 s, in one run of about 50. | Not traced. |
| Every site cut at once, on overloaded machines | Up to 16 of `priority` in a run, in 7 runs of 9. | [The planner lacked measurements](priority-under-load-and-loss.md#every-site-cut-at-once), probably because late reports had put viewers' clocks in doubt. No fix is aimed at it. |
| The same, [in later runs](overload-is-no-failure.md#measured) | One run in three had 188 needless takeovers and 122 of `priority`. | The takeovers came in its cold start, from silent pulses. The five findings that we read date from then too. |
| [An agent fails](overload-is-no-failure.md#when-the-agent-fails-at-the-cut), and its standby's host is overloaded | 51 to 126 needless takeovers in a run, and 0, 1, 6 and 122 of `priority`. | Not traced. Both runs with 122 findings had a window of calls that has been taken back. A first stall of over 100 ms still costs a takeover. |
| 80,000 viewers, with 30% loss to the controllers | 1,029, 17 and 22 late raises in three runs. | TCP's stalls left the leader without measurements. Digests now [go round by the followers](priority-under-load-and-loss.md#the-detour), but these runs were not repeated. A few viewers that missed their wave are unexplained. |
| 80,000 viewers changing channel on 2 cores | About 40,000 requests were unsettled at the end in 7 runs of 8, and 5 broke `durable`. | The lab's own viewers ran 17 to 42 s late. |
| `tools/rolling-upgrade.sh` | 2 of `priority` in one run, as an agent restarted. | Not traced. The checker is not told of the script's restarts, so the script allows late raises just after one. |
| One agent with 120 sites and no `-Xms` | 110 takeovers in its one run. | Not traced. The manual asks for `-Xms` at that size. |
| A cold start of 3,000 sites | A follower may not serve a shard for 20 s. | [The cause is not proven](voting-while-loading.md#from-launch-to-voting). |

## On a real network

No hardware switch was tried. That a bridge needs Linux 5.10 is from our knowledge of the kernel, and an offloaded bridge is not detected.

**[The bridge](real-network.md)**

- A forwarder that has not yet seen two tiers together guesses that they are 110 ms apart, and a restart forgets what it has learnt. A larger skew misses one key frame, and aligned tiers lose two more pictures.
- Moves are timed to key frames only if the stream has the random access indicator, and whole TS packets in each datagram.
- After a boot behind an IGMPv2 switch, a join with a source takes 1 to 2 s until the first query, which may be 125 s away.
- A port with a new name is unguarded for up to 1 s. A query that is heard then, or just before the first start, floods joined groups to all lines for its response interval. An alarm says so.
- Groups named by `--pass` always go to every line, outside the budget.

**[The receiver](real-streams.md)**

- Between open-GOP H.264 tiers of one size whose encoders began apart, a move loses up to 16 pictures, and ffmpeg shows up to 4 wrongly.
- A channel in another codec comes on new PIDs, which the player must select. A track that a tier lacks falls silent.
- `tiercast plan` lets every device switch codec, so it can differ from a live site.

**What the operator sees and does**

- One tier without an address costs a site that steers video the whole channel. Viewers that are on an invented address when the forwarder first gets `--bridge` keep it, under `no_address`.
- At a `simulated` site, `sent_kbps` and `site_sent_kbps` still give what the groups would cost.
- A standby does not inherit spells of [shared loss](false-blame.md), and a site with under three viewers has none. `why` may then blame a viewer's own line.
- If every agent has restarted too or runs 0.3.0, a [restore](restoring-the-catalog.md) parks the viewers of newer channels until the network is applied again. Sites added since the backup are not recovered.
- `budget ID MBPS --source NAME` is numbered by the clock, so it supersedes the later declarations of a source that counts 1, 2, 3. A withdrawal does not.
- A controller that restarts while a site is cut off overestimates that site's need, by 16% in one test.

## Wrong answers that the checker allows

- A site that loses its forwarder's disk while all its agents are down forgets a fallback that no controller has heard of. It may raise those viewers unmeasured, and lower recently raised ones until they are measured.
- A request may join an open group that could have been closed to meet a higher priority's claim. The independent check found that once in each of two runs of its part `lone`.
- At an unmeasured site, a request whose link is below every open group forces a regrouping, which can only lower others.
- During a steady uplink's hold, a raise may take the load above the budget from before the rise. It never exceeds the real budget.
- A takeover prolongs a silent viewer's claim by up to 5 s, and the restart of a lone agent by up to 15 s.

## Seen in the code only

- A fallback that was saved but never confirmed is forgotten if the disk is then lost while the site is cut off. No viewer was told of it.
- A viewer whose clock is set back by more than its last 8 requests span may get `PENDING` with `TOO_OLD` for as long as it has the same agent.
- [A recovery](two-lost-disks.md#limits) from a survivor that was an isolated leader can leave two different ledgers under one version.
