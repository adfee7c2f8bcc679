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

**Why no count can be inherited.** Take a viewer that has been silent for 200 s, and two runs. In one, its owner is killed. In the other, the owner loses its links, answers the viewer, and is killed a moment later. The successor gets the same input in both. `never_dropped` needs it to wait 260 s in the second, so it must in the first.

**The fix was taken back once.** The lab's mix `LONG` failed with it, since the checker's goal `overstayed` wanted sleepers to expire within 280 s though their agents were killed every 60 to 150 s. We first kept that goal, and tried narrower fixes.

| Attempt | Why it lost |
|---|---|
| Only a standby carries counts | `LONG` has lone agents too. |
| Drop a count from before the forwarder's start, or from briefings that stopped 3 s before the takeover | It passed this script and `LONG`, and was committed. But [a prompt takeover](heard-viewer-expires-beside-standby.md) still lost a session. |
| A replaced owner tells its successor whom it heard last | Written, never run. It cannot help if that owner dies. |

The lead, a model, then ruled the goal wrong by the argument above. **It is now looser:** it counts from the site's last change of owner. Its 280 s, and the mix's workload and seeds, are the same. At the site whose owner keeps changing, `LONG` therefore no longer expects an expiry.

**Cost.** A viewer that has gone keeps its room until one owner has missed it for 260 s, and so for as long as owners change more often than that. [That was once mended as a bug](../several-agent-failures.md), but it costs only room, while an expiry cannot be undone. A lone agent no longer writes a note every 5 s while somebody is silent.

**Tests.** These were seen to fail without the fix: `LoneAgentTest.soDoesOneThatEndedInAShortOutageOfTheForwarder`, and `OwnerSuccessionTest.aViewerThatWasHeardWhileTheForwarderWasDownHasItsWhole260Seconds` with the three that follow it. So was `soDoesOneThatEndedWhileARunningForwarderWasOutOfReach`, until an unrelated change hid the bug from it.
The two tests that wanted silences to add up asked for the bug itself. Their successors want the expiry 260 s after the last change of owner, and not before, and `CheckerTest.aSleeperIsDueToExpireFromTheLastChangeOfOwner` shows that the goal still fails a session that outlasts that.
