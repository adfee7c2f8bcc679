# The independent check meets the fallback

## The problem

[The first independent check](independent-check.md) knew an older wording of `priority`, waived telling a viewer for 20 s after an agent's
fault, and played no fallback, override, restore or full disk. It was extended as it was written: from the manual and the `.proto` files, without the Java.

## Choices

| Choice | Why | What it costs |
|---|---|---|
| Four parts, each with its own cluster | In one run they would take about 20 minutes. | More cores. |
| A fallback is held open by cutting the site off as its link is cut | It otherwise stands for a few dozen milliseconds, too briefly to crash anything into. | |
| A full disk is a file-size limit of zero on the forwarder | It needs no privilege, and the log's reserve of 4 to 8 MiB need not be used up first. | The error is not `ENOSPC`, and the forwarder's own log is silent meanwhile. |
| A request that rides an open group takes no room | It adds nothing to the load. Counting such riders as "those who gained" failed 6 of 54,428 cases. A rise always counts. | A rider may soon be lowered with its group. |
| A replayed join of a viewer that has since left may be refused by a new agent | It is no retry, and the agent cannot tell it from a newcomer's lost request. The same allowance for expired viewers and for leaves was deleted. | It is counted apart: up to 73 times in a part. |

## What it found

| Promise | Fault | Seen |
|---|---|---|
| `durable`, `budget`, `cut_off` | A forwarder came back with a bad disk while a fallback stood. A second restore, 50 to 70 ms after the first, wiped the fallback. One site sent 247,500 kbit/s into a link of 134,408 until it was in touch again. | 2 of 2 tries |
| `cut_off` | Paused agents read the controllers' last words on waking, took them for fresh, and fell back over 2 s after being cut off. | 2 of 2 tries |
| `priority` | A viewer that was lowered after minutes of silence got a new 15 s claim at the next change of leader, and requests were refused for it. | 4 of 1,109 refusals |
| `cut_off` | Such agents also sent on the requests of their first quarter second awake, which then stayed pending until the cut-off ended. | 22 of 3,425 requests |

The first three were fixed, and did not recur in one more run each. An agent that was short of a core 85% of the time once went back to holding requests for 0.2 s, 35 s into a cut-off, before it refused
them. The check fails that, and it was not traced further.

## Where the tool was wrong

- **Its viewers collapsed.** Two parts on five cores put their event loop up to 8 s behind. A Welcome that was read late set a viewer's clock back, which earned an Identify
  and another Hello, so the lag fed itself, and takeovers seemed to last 100 s. Running them in a session of their own cut the stalls of the `controllers` part from 191 s to 8.
  They now also date a Welcome by the kernel's stamp.
- **Its stalls then no longer spoke for the nodes.** It now reads each working thread's wait for a core from the kernel. In one takeover of 18 s, the agents had waited for up to 17.
  On such a machine the time limits say little, and the verdict prints how little. The lease's 500 ms are never stretched.
- It wanted every fallen viewer renumbered when a fallback ends. A committed record with the same number and the same group needs no new one.
- It took a mend that leaves a committed lowering in place for a new lowering, and a change of priority for a new request.
- It gave an agent that slept through a cut-off no time to notice, and did not know that a standby which has itself stalled twice waits 2 s.

## Repeating the short run

We ran the short run some sixty times on slow machines. One in five failed as too thin, since a swinging link's first narrow spell was always reported late. More seconds of faults did not help.
A calm start did, but a reviewer showed that calm traffic would then count towards every minimum. Half of the swinging links now narrow at once, which gave 36 to 115 cases where 10 are needed.
That halves those viewers' late narrow reports, and adds late ample ones.

Five other failures were the check's. It dated a declaration by its last retry, took a silent viewer's own pending leave for a drop, and did not count dead controllers as unable to grant an epoch.
Twice it judged a lowering by the end of an install, and not by the record that made it. The failures that may be the product's are among [the open findings](findings-of-0.4.0.md).
