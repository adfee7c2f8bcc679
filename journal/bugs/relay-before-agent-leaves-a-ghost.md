# A relay that started long before its agent left a session that nobody used

**Found by** the `homes` tester, a model, with `relay-before-agent-leaves-a-ghost.py`.

**How it showed.** After a restart in which the agent came 10 s late, a box had taken its line's first row, and its second kept the old channel for 260 s. The site had no room for the box's next channel.

**Cause.** A relay gave each row 5 s to turn out to have a session, whether or not an agent had answered. It took silence for "none".

**Fix.** The 5 s begin at the agent's Welcome.

**Cost.** While no agent answers, every row goes on saying Hello, every 8 s at length.

**Test.** `UnusualBoxesTest.aRelayThatStartsLongBeforeItsAgentStillEndsTheSessionsThatNobodyWants`.
