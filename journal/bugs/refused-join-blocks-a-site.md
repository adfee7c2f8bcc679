# One join that a switch refused blocked its site

**Found by** the `players` tester, a model (players-5).

**How it showed.** A driver answered `table full` to one join. That join was never refused, and the site's later cuts and joins stayed pending.

**Cause.** The join entered the table before the switch was asked. Every later order repeated the table with that join in it, and confirmations go out in order.

**Fix, at the forwarder.** An install already had a moment in which it could be taken back: after its write and before its delivery, where an unsaved cut is refused. The switch is now asked there (`SwitchTrials`).
Installs that have gathered are tried in one order. If that fails, a whole order undoes it, and they are tried one by one. One that then fails alone is rejected, and the table is saved again without it.
A driver that is simply down fails the undoing order too, so nothing is refused for it.

**Fix, at the owner.** It voids, as after any rejection, and must then not plan the same again. A driver does not say what it lacks, so each refusal rules more out for 10 s (`SwitchRoom`). A record that runs into that is confined to the groups that are open. It then needs no uplink, so no rule of the budget can be broken.

| Weighed, and not built | Why not |
|---|---|
| Mend forwards, by a record that removes the joiner, and confirm both together. | The history and the standby would show an admission, and a channel change could not be undone once its old room was spent. |
| Roll the delivered table back. | Every held answer, copy and watcher's view would have to be rewritten. |
| Ask the switch before the write. | A compaction saves all that was accepted, so the later entry would be read twice. |
| Report the refused groups as dead tiers. | A channel's lowest tier is used even when dead, and a new channel would cost a refusal for each of its tiers. |

**A fix that failed.** The first version passed six scripted tests, and four of five seeds of the random one hung. In a shortage a record is of one kind only, and requests wait for raises and resumptions. The planner proposed the impossible raise for ever. Such a request is now planned without the budget, and confined like the rest. After that 80 seeds passed.

**Tests.** `FullSwitchTest` and two in `DrivenPlaneTest`, which fail without the fix. The tester's script passes on real processes.

**Cost.** A refusal takes four orders. A cut can wait for one more order than before, that of the joins ahead of it. Room in the switch goes to whoever came first, not by priority. An innocent group or viewer in a refused install is ruled out too.

**A hole in that fix.** A forwarder that restarted between the write and the taking back found the join in its table, and the site was blocked as before. Such an install is now marked in the log, and is read back only if a later entry says that the switch took it (`TableReplay`).
Its confirmation waits for that entry, so a join at a driven site costs a second sync. `aRestartBeforeAJoinIsTakenBackBlocksNothing` was an expected failure until then.

**What that left.** If the owner died too, its successor took the join from the controllers' log, since it [may have been answered](mend-guesses-after-a-lost-table.md). An opening is never taken back, so the site then waited for room.

The `edge` tester, a model, found two more gaps.

- **edge-4.** A possible move that shares a record with an impossible one is ruled out for the same 10 s, so they are refused together for ever. They should be tried apart, moves down first and then by priority.
- **edge-5.** An opening resumes a parked viewer for whom the switch has no room, so a plain takeover blocks the site. Openings could leave resumptions to the next record, which is tried out.

**How it ended.** All three are fixed by [one design](../full-switch.md), and their tests in `FullSwitchTest` have lost their marks.
