# An owner that has lost its standby cannot fall back after its forwarder's restart

**Found by** the model tester `site-fixes3`. It is open. It is the cost of [the fix for a reused number](fallback-reuses-a-lost-number.md), which we keep.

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
