# A viewer loses its session 45 s after the agent heard it

**Found by** the tester `witness`, a model, as witness-7. The list is its report.

- **Harm:** lost data (an admitted viewer is left in no group).
- **Promise:** promise 3; `never_dropped`, "A session ends only by a leave, a stop or 260 s of silence".
- **Takes:** a site with one agent. A viewer that has long been silent speaks while the forwarder is down. The agent then dies too, and both return on the kept disk within 30 s. The viewer stays quiet, as it may for 260 s.
- **Cause:** the note's count of its silence (`MemberFacts.silentMs`) could not be corrected, and `SilenceWatch.resume` goes on from it, though the forwarder has restarted since it was written. A reloaded note's counts should not count.
- **Script:** `heard-viewer-expires-after-restart.py` (5 minutes; control: the agent lives).

**The cause is wider than the report.** Any inherited count can be too high, since the last owner may have heard the viewer after its last note or brief. The proposed fix, to ignore a reloaded note, would have left two cases: a forwarder that runs but is out of the agent's reach, and a standby, whose briefs pass through the same forwarder. Both showed in the simulator. The limits of 30 s on a note and 15 s on a brief only made the window smaller.
Saving the end of a silence before answering does not help either, as a report has no answer to hold back.

**The whole fix, which was built and taken back.** Every new owner starts every count again (the commit "Start every viewer's silence again under a new owner"). It ends the bug, deletes the most, and passed the tester's script. But the lab's mix `LONG` then fails: it wants sleepers to expire within 280 s, though their agents are killed every 60 to 150 s. A second try, in which only a standby carried counts, failed `LONG` too, whose second seed has a lone agent.
A successor gets the same input from an owner that is killed as from one that loses the forwarder, hears a viewer, and is killed a moment later. So that goal and `never_dropped` cannot both hold in full. We did not loosen the checker.

**The fix that stays** drops the counts whenever the successor can see that they may be out of date.

- A note's count is used only if it was made since the forwarder started. `Table.reloaded` lost, since a witness can clear it while the old note stays.
- A standby goes on from its briefs only if the owner's last briefing came at most 3 s before the takeover, on the same link to the forwarder, and left no viewer undescribed.

**What is still open.** The forwarder runs, but the owner cannot reach it. A viewer ends a long silence, and then neither speaks again nor answers a call. A standby takes over within 3 s, or the only agent is replaced within 30 s of its last count. `OwnerSuccessionTest.soHasOneThatWasHeardInTheMomentBeforeATakeover` and `LoneAgentTest.soDoesOneThatEndedWhileARunningForwarderWasOutOfReach` are expected to fail. An owner could narrow this further by telling the controllers that its counts are void. That was not built.

**Cost.** A viewer that has gone keeps its room for 260 s after a slow takeover, or one that follows a forwarder's restart.

**Tests.** These were seen to fail without the fix: `LoneAgentTest.soDoesOneThatEndedInAShortOutageOfTheForwarder`, and `OwnerSuccessionTest.aViewerThatWasHeardWhileTheForwarderWasDownHasItsWhole260Seconds` and `soHasOneThatWasHeardByAnOwnerThatTheStandbyCouldNotReplaceAtOnce`.
