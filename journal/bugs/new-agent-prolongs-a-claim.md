# A change of agent prolongs a silent viewer's claim

**Found by** the project's own records. A fix was built as `6b054fb2`, and undone.

**How it showed.** Room is kept for a lowered viewer through 15 s of its silence. After a takeover it was kept for up to 5 s more, and after a lone agent's restart for 15 s more, so others were raised late.

**Cause.** The count lived in the owner's memory. A standby heard of it every 5 s, and a restarted agent never.

**The fix that was undone.** `LapsingClaims` follows the unmeasured viewers that the ledger marks as rationed. Each second of their count goes to the standby, or into the forwarder's note if there is none.

**What we weighed.** Passing on the date at which a silence began would take one message. But time in an outage is not silence, and a successor does not know when the last owner died, so it would end claims early. That is the worse error. For the same reason a carried count stops at 12 s: a viewer that comes back during the change needs time to be measured.

**Cost.** In a shortage, a lone agent writes its note up to twice a second while a claimant is unmeasured. Only 256 claimants of a site are followed at once, so that a mass silence does not multiply the briefs by five.

**Why it was undone.** The model tester `decision-fixes3` showed that it ended the claim of a viewer that had come back in time (`restart-ends-a-returned-viewers-claim.py`). That viewer reported every 3 s, and its agent restarted after 13 s of its silence.
The 3 s that were left did not suffice to welcome it and learn its pace. So a premium viewer stayed on the lowest tier, and a basic one took its room, at six sites of six. Raising others up to 15 s late is the lesser harm.
Any carried count has this fault for a viewer that is slow enough. A sound fix must also carry the viewer's pace and its last reports.

**Tests.** Two in `LapsedClaimsTest`, which are expected to fail.

**How it ended.** It is a stated limit, which raises others late and answers nothing wrongly. A count that is carried over a restart can still run out while a live viewer finds its new agent, so we did not bring it back. The two expected failures are now tests of the bounds.

**The takeover was mended later.** A standby now hears when a silence begins and ends. Each briefing, once a second, says how much time the owner has counted, and the standby adds that to every running silence. So an outage still counts for nothing, and the standby is behind by a second at most.
That takes two briefs for a silence, where steps of 5 s took four and steps of 1 s would take sixteen. While briefs are waiting the time is dropped, since one of them may end a silence.

**The restart of an only agent has no fix.** Take two viewers that have been silent for 14 s. One then reports, just as its agent dies, and falls silent again. The report is lost with the agent, so the new one has the same inputs for both, whatever was saved.
The first has reported, and must keep its claim for 15 s more, or a lower priority takes its room. So both must. The fault costs the others time and no right answer, the manual says so, and `aLoneAgentsRestartBeginsTheCountAnewAndAddsNothingToIt` tests the bound.
