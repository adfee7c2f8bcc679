# An owner that has lost its standby cannot fall back after its forwarder's restart

**Found by** the model tester `site-fixes3`. It is a limit. It is the cost of [the fix for a reused number](fallback-reuses-a-lost-number.md), which we keep.

**How it shows.** The standby is stopped, the controllers lose their quorum, the forwarder restarts, and the link shrinks. The site delivers 12,000 kbit/s on a link of 9,000 until the quorum is back.

**Cause.** A restarted forwarder's disk may be an old one, so the owner cannot rule out a fallback that the standby made and that viewers have heard. Only a commit can skip its numbers. Without that, a viewer could ignore its move for good.

**The fix that failed.** `TableWitness.mostAgents` never falls, so the fixer `absence` made the owner doubt only if its last roster before the link closed had another agent. The lone owner then fell back, and every older test of `FallbackSafeguardsTest` passed. It is committed as "Doubt a restarted forwarder only if the last roster had another agent", with its revert.

It brings the reused number back. The standby leaves, and the owner sees that. The owner is then cut off from the forwarder and the viewers. The standby starts again, falls back, and tells a viewer that calls it. It is then lost with the forwarder's disk. In the agent's rig the owner's next fallback had the same number, so the viewer stayed on 800 kbit/s while 400 was sent.

**Why the owner cannot tell.** In both histories it reads a roster with itself alone, loses the forwarder, and later reads a reloaded table without a fallback. Only the standby, the lost disk and the viewers know more. So an owner that falls back in the first history reuses a number in the second. That holds for any change to the owner's reading of the forwarder. Three wider changes were weighed, and none was built.

- A standby could be barred from falling back until the owner has briefed it. Then one that restarts beside a dead owner, with no quorum, could not fall back. That swaps this bug for one as likely, and a standby of 0.4.0 would not obey.
- The owner could wait until every member has reported a number no higher than its own. That would pass the script, but one silent viewer would bar a real site, and a standby that still runs may tell a viewer later.
- Standbys could get the first half of a fallback's 64 numbers, and a doubting owner could pad its own past them. That may be a full fix, but it changes what three kinds of node accept, and a standby of 0.4.0 uses all 64.

**What the doubt buys.** Less than it seems. The viewer that heard the lost fallback is on a group that is not sent in either case, until the controllers answer. The bar only keeps one number from naming two assignments. By the code, an owner that has never seen a second agent has no doubt, so a site's very first standby can still cause that; we did not play it.

**Tests.** `FallbackSafeguardsTest.anOwnerWhoseStandbyHasLeftMakesOneAfterTheForwardersRestart` is expected to fail. `noFallbackReusesTheNumberOfOneByAStandbyThatCameBackUnseen` fails with the reverted fix.

**Once sites planned.** With one writer this was expected to go, but a standby's fallback still uses numbers that the owner may never hear of. Ruling a standby out by the last roster (`hadStandby =` for `|=` in `SiteRecords`) was tried again, with the same result: the first test passed, and in the second, number 1026 named two assignments.

Padding a doubting owner's fallback past a standby's numbers was looked at again, since agents of two releases no longer mix. It fails at the forwarder, which takes only fallback records that cut the budget below the load. A running forwarder of 0.5.0 has that rule too.

**Skipping the numbers with ordinary records.** That objection holds only for a `Fallback`. An agent without a tenure can install records, as it does at a broadcast's end, and any forwarder lets those skip versions. We built it twice, and both passed the two tests above.

| The commit | Why it lost |
|---|---|
| "Try skipping a standby's numbers before a fallback" installs 384 empty records, and then falls back as usual. | 9 of 300 `fallback` seeds failed, since the table rests on a void version for a moment. Three checkers would have needed an excuse. |
| "Let an owner's cut leap a standby's numbers" makes one early cut, with a version past all that a standby can have used. | It changed no checker, and came up 362 times in 800 seeds of the chain's fuzzer and 33 times in 700 of the simulation, with no finding. Then seed 288 of `disks` had a replaced owner cut its own outdated table, on a forwarder's old disk. |

So the doubt does more than guard a number. A standby that can have fallen back can also have taken over, and a record ends the forwarder's own doubt of that table, which lacks the successor's admissions.
Barring an owner that has been told of its successor left seed 288 failing, and without a quorum nobody need tell it. `OpeningTest.aReplacedOwnerThatHasNotHeardOfThatCutsNothingOnItsOldTable` is that history. To the owner it looks just like this bug's, so we kept the late cut rather than the wrong one.

**With the standby still running,** the doubt was needless, and [that case is fixed](no-cut-after-a-forwarders-restart.md).

## Why no numbering closes it

The `chain` fixer, a model, compared these two histories. In both, the owner loses its link to the forwarder, later reads the same table from a restarted one, and hears a single controller that has been cut off from the others.

1. The standby has stayed away, and the disk is the forwarder's own.
2. The standby came back, and the other two controllers granted it the site, as they must when an owner is out of reach. It moved a viewer to another channel and back, any number of times. It then died with those two, and the forwarder returned on an old disk.

The viewer is silent towards the owner in both, so the owner, the forwarder and that controller hold the same bytes. If the owner cuts in the first history, under any number, it does so in the second, where we let the viewer's number be higher.
That viewer ignores the move, and listens to a group that is no longer sent, which breaks the third promise. Keeping the assignments is what the fifth promise says of a site that cannot commit.

A mark in the machine's memory would rule the second history out when only the forwarder's process has restarted. [It was not built](../what-no-opening-can-know.md#what-would-only-make-them-rarer).
The expected failure became `anOwnerWhoseStandbyHasLeftKeepsItsAssignmentsAfterTheForwardersRestartUntilThereIsAQuorum`, which demands the cut within 500 ms of the quorum.
