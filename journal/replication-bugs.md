# The start-up rule, and bugs found in replication

`RandomFaultsTest` runs the real replication code in simulated time. Its machine is a hash chain that every replica checks
against one shared history, so an entry that is lost after anyone applied it fails at once.

## The rule as designed could stop a shard for ever

The design's rule had passed an exhaustive search for safety with fixed members. Both faults below are faults of progress.

**The floor died with its holder** (19 of the first 600 seeds failed to settle; those examined showed this or the next). The
floor counts unsynced entries, as it must. B restarts and takes its floor from leader A's unsynced entry; A then loses power.
No log reaches the floor any more. One such replica is harmless, but after a power loss of all, or with one empty disk, no
majority will vote. Status showed it plainly: everyone up, nobody awaited, equal logs, no leader.

Fix: a replica that stays behind its floor for 300 ms with no leader asks everyone again and replaces the floor. That is the same
as restarting it once more with the disk it now has, which the rule already covers. Dropping only the restarted peer's answer
would not be: an entry can have reached the third replica since it answered.

**A learner set the floor** (seed 51, after that fix). A newcomer held four entries that no voter had synced. Voters would not
stand behind it, and a learner cannot stand. Fix: a replica that is not a voter names no entry. While a one-controller cluster
grows from two voters to three, an entry can be committed on the leader and the newcomer before the newcomer has seen its promotion;
so the manual promises cover for a bad disk only once a shard has three voters.

## Others

| Bug | How it was found | Fix |
|---|---|---|
| With 300 ms syncs on every disk, terms rose for ever. A voter ended its quiet period on the candidate's own report, and the candidate stood again before the vote was durable | A test that had passed failed after an unrelated change of timing; it now runs eight seeds | Only a candidate ends its quiet early |
| A leader that could send but not hear resigned, and the others then deferred to it for 400 ms as the best candidate | The one-way test: a gap of 1,403 ms where about 1,000 was expected | A replica that hears no majority says that it cannot stand |
| A quiet shard, such as the directory's, kept the shared log from being cut until 256 MB | A test of log size: 40 MB kept for a 120 kB state | The bound follows the quiet shard's snapshot size |
| The log confirmed a sync early, in simulation only: a field written after `sync()` is visible before simulated time has passed | Reading the simulator's contract | The result is published by a task |
| A replica whose log held its own removal and a later change could throw at every start | An assertion of MicroRaft's in the seeds' output led to reading that path | Such a replica is erased and copied afresh |
| After a repeated probe, the second acknowledgement tells MicroRaft nothing new, and it sends nothing until a heartbeat that we do not run. If the commit index could not move without that follower, nothing else prompted a send: a promotion with one member gone stayed uncommitted | The whole-cluster simulation (1 of 15,000 seeds) and, at the same time, a search of the code for slow paths in elections. `RandomFaultsTest` missed it in 5,000 seeds. I guessed that constant load hid it, but a variant with two idle survivors passed 200 seeds on the old code too. `RaftCoreTest` now forces the case | The leader sends after every acknowledgement if the follower lacks entries, and probes one that lacks entries and has not answered for 1 s |
| A late acknowledgement moved the next index, and the rejection after it then asked for a needless snapshot | The test written for the row above | The rejection's hint alone decides |
| `cluster gone` was confirmed once committed. The two survivors were then killed before saving the directory, and could not read it from their log without the gone member's answer | The whole-cluster simulation (1 of 15,000 seeds) | It is confirmed only once saved |
| A learner alone held a new term's entries when that leader's disk was lost. It could not stand, and refused its vote to the one voter, whose log had already promoted it. The shard never elected again | `RandomFaultsTest`, seed 225, under a trial change of timing that was itself dropped | A leader sends a learner nothing until it has committed in its own term (`efd2ae8`) |
| An operator on an isolated controller could declare both others gone, and end the cluster when it healed | Review | Refused if any shard would lose its majority |

## Can the test fail?

Three bugs were planted, one at a time, in a scratch copy, and seeds 0 to 199 run.

| Planted | Seeds that lost or changed an entry |
|---|---|
| Followers acknowledge and vote before the sync | 35 |
| The start-up floor is ignored | 9 |
| The leader counts its own copy before the sync | 3 |

The twelve seeds in the ordinary build would probably miss the last two, so the floor has a directed test as well. Run a thousand
seeds after any change here.

One failure in 8,000 seeds was the test's. It required two survivors to be serving at one chosen instant, and in seed 3790 that instant fell inside a
planned hand-back. My replacement (`50b7757`) excused any shard that was whole 100 ms before and after. An independent review showed that to be weaker:
with a planted leader that resigns every 300 ms, the old test failed in 11 of 60 seeds and mine in none. The shard must now also have changed
leader in exactly one term, which catches the same 11.
