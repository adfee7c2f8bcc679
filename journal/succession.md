# Succession

**Problem.** A 100 ms time-to-fit leaves about 45 ms from a leader's failure to a successor's first commit. A timed-out election
takes 170 ms or more, and shortening its timeouts splits votes, because the random wait is all that separates candidates.

**What was built** is in [the manual](../docs/internals/replication.md#succession): pulses between nodes instead of per-shard timeouts, and
a reported *vacancy* in place of the pre-vote. The design proposed a successor named beforehand. A named successor is behind
whenever the other follower acknowledged last, which under load is often, and then needs a fallback timeout. A vacancy carries the
sender's last entry, so both survivors work out the same winner in one message, and the name only breaks ties. No plain timed-out
election was built to compare with; [the site as sequencer](site-as-sequencer.md) was.

Three things keep false alarms rare and cheap:

- Silence is counted in ticks of the thread that reads the pulses. After its own pause that thread reads its sockets before it counts more than one.
- Nobody stands until a majority has reported, so one doubter changes no term.
- An alarm is an ordinary election of a few milliseconds, and the shard is handed back later by itself.

## How long to wait

`ReplicationBenchmark`, three runs of each, alternating, on a 32-core AMD EPYC virtual machine: three processes, 9,000 entries a
second, nine faults of each kind. The gap runs from the last entry that the old leader proposed to the new leader's first commit, for
the worst of the four shards. The short variant is commit 46edfdf with `SILENT_TICKS = 2`; it also lacked the zero-filled log files of
[the log's experiment](log-layout.md), which adds under a millisecond to a sync.

| Down after | Gap after SIGSTOP, median (range) | After SIGKILL | Shards that changed leader with no fault, in each 80 s run |
|---|---|---|---|
| 10-15 ms | 22 ms (19-29) | 29 ms (22-42) | 170, 8, 0 |
| 25-30 ms (kept) | 43 ms (32-49) | 41 ms (33-57) | 0, 0, 0 |

The shorter wait buys about 20 ms, and pays in elections even on a machine that runs nothing else. The
kept one meets 45 ms at the median and not in every fault.

In simulation (200 seeds each, entries offered every 5 ms, 0.5 ms syncs) the gap is 31 to 40 ms for a pause or either kind of
isolation, and 6 to 10 ms for a kill. So the protocol has no slow path, and the real tail is the machine's and the JVM's; we did not
break it down further.

**A wrong guess.** I expected a kill to be noticed at once from the closed link, as it is in simulation. On real processes it is no
faster than a pause. The likely cause is that Linux frees a killed process's memory before it closes its sockets; we did not confirm
that. The pulse, not the closed link, is what meets the goal.

## Watching closely

At full size the goal did need those 20 ms. The table's choice is a false one, though: the short wait is worth its false alarms only in
the moment that viewers are waiting for a cut, and every follower knows that moment, because it holds the cut too.
So the wait is 10 to 15 ms for 100 ms after a follower hears of a cut that would move someone, and 25 to 30 ms for the rest of the day.

A storm is also when a healthy leader is busiest, and on slow machines its pulse can be 15 ms late. Each peer is therefore given the longest
silence that it has lately come back from, up to the usual wait. A jittery cluster thus falls back to the old behaviour by itself.

With this change alone, 12 pauses gave a p99 of 75 ms against 79, and 10 kills 118 against 75: nothing, or worse. The gain came only with
[the other stages](time-to-fit.md#the-failover-stage-by-stage).

## A split vote

"Votes never split" was true only of reports that stand still. One storm of a sweep at `574427c` had a p50 of 24 ms and a p99 of 145 at the
failed controller's sites. The logs showed three shards with a new leader at once, and the fourth 100 ms later and one term higher. Just before,
the successor had taken the other survivor for dead, for a millisecond. It reported that it could not stand, so the other stood; then it heard
it again, and stood too. Each had voted for itself, and both waited out the election. Watching closely had made this likely.

A candidate that is asked for its vote in its own term now knows that it has a rival. If no majority is left without that one, it
reports a vacancy again at once, and the usual rule picks one of the two.

| 3,000 simulated pauses of a leader; in two of three, a survivor is also 5 to 25 ms late | Gap under 70 ms | 70 to 99 | 100 to 159 |
|---|---|---|---|
| Waiting out the election | 2,866 | 0 | 134 |
| Reporting again (kept) | 2,998 | 2 | 0 |

Never watching a survivor closely would have removed this cause and left others, such as an append that arrives after its receiver's
report. The earlier simulations missed it because their survivors were never late.

## A leader that cannot hear

Its pulses kept it in office until it resigned. Resigning sooner is the obvious cure, and [lost](#tried-and-dropped). Now each pulse says for how long its sender
has not heard the receiver, and the receiver counts that as silence. One rule then covers both directions, with the same patience and the same close watch.
The simulated gap fell from about 1,000 ms to within the 50 that the test allows any other failure.

A pulse reports raw hearing only. If it reported the verdict, two peers that had once doubted each other would never recover. A report never moves the
last contact back either, for a node that wakes from a pause reads a queue of stale ones. That makes deafness about 10 ms slower to notice than silence.

## Slow disks

With 200 ms syncs one shard had no leader for 33 s, and reached term 58. A candidate waited 100 ms after its own sync, where a voter can need two syncs.
The waits now grow with the last sync, and a request for votes goes out before the candidate's own. That removed an accident: a restarted replica with a
slow disk used to lose its race, and now won. A replica that has known no leader since it started therefore loses ties.

## Tried and dropped

A leader that can send but not hear takes 1 s to resign, and that was once the only way to replace it. At 200 ms, a stall of the whole network cost 412 ms where the test allows 380, since
every leader had resigned by the time that it healed. It stayed at 1 s. The trial did expose [a deadlock](replication-bugs.md#others).

When the whole network stalls, every node reports a vacancy, and on healing those stale reports can arrive before the leader's pulse
and cause an election. I added a rule that a replica which had heard no majority waits 20 to 40 ms before standing. In simulation,
where links resume up to 50 ms apart, elections still happened; a longer wait would be paid in the one case that matters, a real
failure during a survivor's hiccup. The election adds only milliseconds to a stall that viewers have already sat through, so the rule
was taken out, and the test now bounds the gap instead.

## Handing back

The first version checked only the heir's last sync time. A node behind a slow link would then have been offered the shard every few
seconds, with proposals stopped for up to 100 ms each time. Beats now measure the round trip too, and a slow node stays a follower,
where the other follower hides it.

A handover to a process that has just started takes more than twice as long as one to a process that was only paused, presumably
because it runs the leader's code for the first time. Shards go back 100 ms or more apart, so only one waits at a time.
