# Joins that reach a new owner before its opening pass a full line

**Found by** the `ordeal` tester, a model (`full-line-overfills-at-takeover.py`). A line of at most 64 screens had 84.

**Cause.** The limit was checked only as a request arrived. A new owner knows no line's screens until its first survey or its opening.

**Fix.** `AgentRequestQueue` asks again just before a join is planned, and counts the members and the requests that are under way (`PortLines.hasPlaceFor`).

**Test.** `CrowdedLineTest.joinsThatReachANewOwnerBeforeItsOpeningFindTheLineFull` fails without the fix. A first version, with screens that insisted through a standby's takeover, passed without it and was dropped. The tester's script fails before the fix and passes after it.

**Cost.** None that shows. The screens are counted only on a line that seems full.
