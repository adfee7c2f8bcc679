# A slightly dearer ladder dropped every screen of a divided line

**Found by** the `planner` tester, a model (`dearer-ladder-lowers-screens-with-room.py`). With rates 1.4% higher, both TVs fell a tier until the next survey.

**Cause.** A share was rounded down to a tier of the old ladder.

**Fix.** A ceiling at the held tier now reaches to just below the next. Whether the dearer tiers fit is left to the line's limit, which puts off the lowest priority first.

Giving each screen its part of the spare, as proposed, would change ceilings with every report, and still drop the critical screen of a full port.

**Test.** `LinePriorityTest.aDearerLadderLowersNobodyWhoHasTheRoom`.

`WebReportsTest` had demanded a ceiling of exactly the held rate from an undated report, and failed in CI. It now demands one from the held tier to below the next, and from a dated report one that reaches the next.
