# A leave that waits at a paused agent ends the session of a box that has come back

**Found by** the tester `lodger`, a model, as the part of lodger-1 that [the first fix](refused-zap-at-cut-off-site-ends-session.md) left open.

**How it showed.** A box was switched off and on while the only agent was paused for 2 s. When the agent woke, the session ended, and the box had to be admitted anew. After a pause of 20 s it did not show on real processes, since the agent then wakes as cut off.

**Cause.** The relay stops repeating a leave when its box comes back, but the first copies lay in the agent's socket, and a request counts as new for 30 s.

**Not taken.** A message that withdraws the leave lies behind it in the same socket, so the agent has begun on the leave before it reads that. It can also be lost, and a relay that takes over would not send it.

**Fix.** A tentative leave is a statement about the present, so it expires. The agent refuses it as `TOO_OLD` unless it can give it to the planner within 500 ms of its `id`, whether it waited in the network, the socket or the queue. The relay asks again if the box is still gone. It first says Hello, since a relay whose clock lags would otherwise get no leave through. Doubting its clock at the agent did not do that, because the next prompt report clears the call for a Hello.

**What no design avoids.** A box can come back just after the site has begun on its leave, since some message must be the last. It had then been gone for 2 s, and joins anew.

**Tests.** `RequestsTest.soIsOneThatHasWaitedAtAPausedAgent` has the real agent, and failed without the fix. The test after it failed without the Hello. `BoxesTest.soDoesOneThatComesBackWhileItsAgentIsPaused` was the expected failure. Its scripted agent now has the same rule, so it shows only the relay's side. On real processes, the pause of 2 s ends the session before the fix, and keeps it after.

**Cost.** At an agent that is over 500 ms behind, a box that has gone keeps its room until the agent has caught up, and for up to 4 s more.
