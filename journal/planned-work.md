# Planned work is a declaration with stages

## The problem

In a model's trial of 0.5.0, maintenance at 02:00 needed cron, and paged people. The cut also moved viewers at once, so their pictures stood still until the next key frame.

## Where a plan is kept

| Option | Outcome |
|---|---|
| A schedule in the settings, from which a controller declares when the time comes | That is cron inside the cluster. It needs rules of its own for doing so once, for a cancellation that races the start, and for a restore. Not built. |
| A start on the source's one declaration | A cut at 20:00 would silently wipe the plan for 02:00, and a site could have only one plan. Not built. |
| A source for each start, such as `operator@2027-01-09T02:00:00Z` | Chosen. Sequences, repeats, quotas, the audit, backups and [the join](joining-declarations.md) work as they are, and cancelling is withdrawing. |

A site must hold a plan, or it could not hand it back after a loss. But a running forwarder of 0.5.0 counts every live declaration in a record. So one that is due is marked `withdrawn`, and `PlannedBudgets.isOver` tells the two apart.

## Who starts it

The shard's leader does, with the write and the time that already end declarations. That time is the middle one of three clocks, or the earlier of two.
A site could start it by itself while cut off. But it would have only its own clock, and the fifth promise says that it keeps its assignments. So the cut is pending there, like any other.

Maintenance silences `budget_pending` too, since work often cuts a site off. That is why it must have an end. The command asks the controllers for the time, since a laptop that is an hour slow would read `in 1h` as now.

## Moving at key frames

The cut binds the planner 15 s early, and the forwarder keeps the earlier room until the start. The other way was to give the planner a target below its budget, which every rule of the planner and the checker would have had to learn.

These are single runs of `scenarios/video-planned.yaml`, on two cores of a busy machine. It cuts 24 screens to 30% of their need, with key frames 2 s apart.

| Design | Damaged picture for each move: mean, s | Worst, s |
|---|---|---|
| Not planned (`by: operator`) | 1.583 | 2.44 |
| Swaps that wait for a key frame | 0.313 | 2.04 |
| Handoffs too | 0.005 | 0.04 |
| The same, with the earlier room limited as below | 0.033 | 0.16 |

I expected swaps to be enough, and they are in the commit "Let a budget start later, carry a note and mark maintenance". Every viewer lost a little, and three of 22 missed their key frame. I did not find out why those three did.

The first handoffs could use the earlier room for the whole 15 s, once granted. The mix `planned` failed 5 of 60 seeds for it: a join no longer ended an ordinary handoff, which could so have run into the start.
Now that room lasts for one handoff's time after the fitting, and all 60 pass. The checker holds traffic to the earlier budget for 4.4 s after such a fitting, and the assigned groups to the new one at once.
