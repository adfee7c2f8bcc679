# A viewer loses its session 45 s after the agent heard it

**Found by** the tester `witness`, a model, as witness-7. The list is its report.

- **Harm:** lost data (an admitted viewer is left in no group).
- **Promise:** promise 3; `never_dropped`, "A session ends only by a leave, a stop or 260 s of silence".
- **Takes:** a site with one agent. A viewer that has long been silent speaks while the forwarder is down. The agent then dies too, and both return on the kept disk within 30 s. The viewer stays quiet, as it may for 260 s.
- **Cause:** the note's count of its silence (`MemberFacts.silentMs`) could not be corrected, and `SilenceWatch.resume` goes on from it, though the forwarder has restarted since it was written. A reloaded note's counts should not count.
- **Script:** `heard-viewer-expires-after-restart.py` (5 minutes; control: the agent lives).

**The cause is wider than the report.** Any inherited count can be too high, since the last owner may have heard the viewer after its last note or brief. The proposed fix, to ignore a reloaded note, would have left two cases: a forwarder that runs but is out of the agent's reach, and a standby, whose briefs pass through the same forwarder. Both showed in the simulator. The limits of 30 s on a note and 15 s on a brief only made the window smaller.
Saving the end of a silence before answering does not help either, as a report has no answer to hold back.

**Fix.** A new owner starts every member's count again. The note's counts, the brief's count, a column of the session's row and three time limits are deleted. A brief says only *that* a member is silent, in the same field.

**Cost.** A viewer that has gone keeps its room until one owner has missed it for 260 s, and so for as long as owners change more often than that. [That was once mended as a bug](../several-agent-failures.md), but it costs only room, while an expiry cannot be undone. The lab's goal `overstayed` is unchanged, so a scenario that replaces the owner during a sleep of over 280 s can now miss it. No shipped scenario does that. A lone agent no longer writes a note every 5 s while somebody is silent.

**Tests.** `LoneAgentTest.soDoesOneThatEndedInAShortOutageOfTheForwarder`, `soDoesOneThatEndedWhileARunningForwarderWasOutOfReach` and `OwnerSuccessionTest.aViewerThatOnlyTheLastOwnerHeardHasItsWhole260Seconds` were each seen to fail without the fix.
The two tests that wanted silences to add up asked for the bug itself, since their new owner gets the same input as in these. They now want the expiry 260 s after the last change of owner, and not before.
