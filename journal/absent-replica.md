# Restarting beside an absent replica

**Problem.** A replica does not trust its disk, and needed every other replica's answer to start. With C down, a restart of B stopped every shard
until C returned, although A and B had good disks. In `down-and-restart.yaml` at `4f030bc`, with 24,000 viewers, cuts waited 18 to 24 s.

The danger is real. B and C may have committed entries that A never saw. If B then comes back from an old copy, A and B look
exactly like a healthy pair.

## Something has to give

Take two runs. In the first, C is dead, B restarts with its own disk, and A and B must serve. In the second, A is cut off at that same moment; C
returns; B and C commit; both die; and B comes back from a copy taken at that moment. A and B see the same in both. So a design in
which they serve in the first must forbid B and C to commit in the second, unless it has a witness outside the three. Any fix swaps one outage for another:
after a second failure, the shard waits for the second controller, where it used to be content with the first.

That costs nothing if C's process died, since C then needs A's answer anyway. It does cost if C was only paused or cut off, and returns just
as A fails. So C is shut out 0.5 s after its links close, but only after 5 s of silence. A lost machine is silent too, which is why silence
must count in the end. The 5 s is a judgement, not a measurement.

## Options

| Option | Why it lost |
|---|---|
| Trust the disk, or any one answer | Loses entries. It is the model's planted bug `A_MAJORITY_OF_ANSWERS_IS_ENOUGH` |
| Trust a mark of clean shutdown, or A's memory of B's last entry | A copy has the mark too, and a crash has none. A does not know what B did after its last message |
| Make C a learner, by Raft's own change of members | The promotion takes effect when it is appended, so B and C can commit it, and more, without A. An old B and a lagging A then both say that C is out. It would need joint consensus, which MicroRaft lacks |
| A pledge that lapses by the clock | It would avoid the swap, but cover only restarts shorter than the lease, and rest on clocks that may stop |
| Sites as witnesses | It avoids the swap too. But every commit without A would first have to reach a set of sites that every restart asks, sites have old disks as well, and the directory has no sites |
| Declare C gone by a timer | Gone is for ever, and takes on trust that A has everything |
| Pledges (kept) | |

Only the first and the last were built. A pledge is outside the log, so a node of the last release simply never gives one, and the formats keep their version.

## What makes it safe

If the restarting replica's disk is good, it needs nobody's word. If it is bad, the holder's is good, and so its pledge is true. The rest is keeping
a stale pledge from outliving the bad disk that brought it back. Five of the model's planted bugs each remove one such rule, and each loses an entry.

- **The holder may be starting too**, from a copy with a pledge that it released long ago. Its word then counts only if the giver's own disk has the same ticket.
- **A starting holder keeps a pledge** only if the giver confirms it, and **a starting giver takes on** whatever the answers say that it gave.
- **A release from the holder's earlier life** must not arrive after that confirmation. I had not seen this one: the model found it in its first run. The links already
  drop what a peer said before it restarted, so the code was safe, but by a rule written for another reason.
- **The holder ignores C as well**, until the pledge is off its disk. Otherwise it could commit on B and C while its own copy is unsynced. With three voters
  and two pledges the model finds no loss without this rule, so it may be needed only with four. It stays, since it costs nothing.

**A wrong guess.** I expected an empty disk to need nothing more. But an empty replica had no vote, so the shards that it had led stayed vacant. It now votes
if a running holder vouches for it. Two empty disks still stop a shard.

## On real processes

With 24,000 viewers on an overloaded machine, the shards served 3.8 s after the restart began, most of it the JVM's start, and the later cuts had a p99 of 166 and 116 ms.
A cluster with one controller still at `4f030bc` served again after that one was killed and another came back from an old copy.

One random scenario killed the second controller 0.37 s after the first, before any pledge. The shards waited 15 s for the first, as designed, and the checker reported
three viewers as not raised in time, since it took two running controllers for a quorum. The generator left 1.5 s for a while, which only hid the case. It draws from
0.3 s again: the checker now stops its clock until the first returns if the second fell within 1.5 s, and otherwise for 5 s after the restart. No design closes that window: two
failures at once leave no time to record anything.

## Replacing a lost replica

Removing C first would have needed no new rule for the newcomer. It passes through two voters, though, where one bad disk is not covered, and
through a placement that the last release would misread. So the newcomer is added first, as in any move. It does without the leaver's answer while neither
other voter has seen it promoted, and gives pledges like any replica after that.

## The model

The first version let a disk go back to any earlier log, and had 17 million states with one election. Three things made it fit: an old disk is
the first log or nothing; terms are learnt only from votes and appends; and the search stops once no election is left and no candidate or superseded leader remains.

| Elections | Proposals | Restarts | Pledges | Move | States |
|---|---|---|---|---|---|
| 1 | 1 | 2 | 1 | | 1.2 million |
| 2 | 0 | 0 | 0 | yes | 0.7 million |
| 1 | 0 | 1 | 1 | yes | 26 million |
| 1 | 1 | 2 | 2 | | 34 million (`--long`) |
| 2 | 1 | 2 | 1 | | 38 million (`--long`) |
| 1 | 1 | 1 | 0 | yes | 12 million (`--long`) |

A winner's first entry and the changes of members come on top of the proposals. States are stored as hashes, so a few could be missed.
