# Why a pause of one second cost five

**Problem.** At two million viewers, the median request took 1 to 1.7 s for 5 to 7 s after three of four pauses of a controller. After a kill it took 100 to 400 ms.

**It was not the pause.** In `restarts` each pause comes 5 s after another controller's restart, just as that one opens its site port. So the majority that is left needs a cold process amid 6,000 handshakes, and one controller leads every shard.

## What we saw

`tools/controller-load.sh` played synthetic sites with their own links, a standby for each, and an operator's cut at each fault. Data was in memory. Each column is one run.

| A store's median in each second from the pause on, ms | 3,000 sites, controllers of three cores | 1,000 sites, one core |
|---|---|---|
| No controller has just restarted | 52, 19, 4 | 131, 25, 12 |
| One has | 472, 449, 137, 95, 75, 26 | 1,357, 638, 452, 429, 169, 23 |
| One has, and the paused one led every shard | 943, 824, 1,196, 1,324, 423, 552 | 1,601, 1,237, 696, 1,043, 798, 422 |

In the slow seconds TCP segments rose from 39,000 a second to between 95,000 and 130,000 in the larger run, while datagrams did not rise. A warm controller's link threads went from a quarter of a core to over one. They stayed so for seconds after the paused one was back.
The larger run's first seconds were slow too, and the sites' own process may have been short of memory, so it shows the pattern and not the figures.

## The causes

| Cause | Now |
|---|---|
| An agent whose datagrams were late sent each post on the link too, and was answered on both. The link has threads of its own, so it won, which proved to the agent that datagrams were blocked. A controller that fell behind thus got twice the messages, at several times the cost, until the load fell. It also raised `datagrams_blocked` falsely. | Copies begin only if all controllers are late, or if one has answered no datagram for 1.5 s. |
| A paused controller was asked on its links about four times a second by every agent, and answered each question when it woke. | No question follows one that is overdue on a link. |
| The restarted controller won every shard for which it alone had the last entry, and kept it. In one run it took all twelve. | A winner whose sites have yet to come back passes the shard on before it serves. |
| Its handshakes took all the cores that they could get. | They are [paced](a-herd-of-handshakes.md#a-fixed-pace). |
| An operator's cut waited for all the patience that the leader had earned, which is four times its third-longest silence. | It waits for that silence once. We did not measure this on noisy machines. |

## Suspects that were cleared

- **Earned patience did not hide the pause here.** The others noticed each after 100 to 160 ms.
- **Stale work is small.** In the simulator, at 24 sites, the woken controller's answers made three times the usual frames for a quarter of a second, and relays added about a third to the receipts for 3 s.
- **Repeats do not back off for too long.** A new route repeats at once.

## At full size

A run of `restarts` at two million viewers, on a build with the paced handshakes but none of the other changes, showed the same loop: the one leader passed 60,000 to 70,000 packets a second each way for up to 5 s after a pause, against 45,000 otherwise. Its logs showed two more things.

| Seen | Now |
|---|---|
| Each pause was noticed after 90 to 120 ms. But three of the four elections then took 230 to 800 ms, against 40 in the one whose cold voter had not yet opened its site port. That voter's cores were full of handshakes, compilers and warm-ups, and its shards waited three times as long as they ran. | The shards' and the log's threads have three times an ordinary thread's share, where the system allows it. |
| After five of the eight pauses and isolations, some shards were elected a second time as the absent controller returned. It read the reports of a vacancy that had waited for it, had the longest log, and stood. | No report is sent to a leader that is down. |
