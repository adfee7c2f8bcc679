# A relay's unanswered leave ends a session that plays again

**Found by** the tester `lodger`, a model, as lodger-1, when it attacked the fix of [the same harm at a cut-off site](refused-zap-at-cut-off-site-ends-session.md). While the only agent was down, a box was switched off for 5 s, and then played its channel again. When an agent returned, the session ended as "it left".

**Cause.** The first fix covered only leaves that an agent refuses. An unanswered one was repeated, and at `AGENT_CHANGED` the client made it anew, without asking whether it was still wanted. A channel change that the box had taken back was made anew in the same way.

**Fix.** When a channel is wanted while a leave is open, `ProxyViewer` drops that `Viewer`, and asks for the channel. That stops the repeats, and the newer request supersedes a leave that still waits. A request for a channel that is no longer wanted is refused in the relay whenever it is about to be made, or made anew.

**Tried and undone.** Dropping the `Viewer` for an outdated channel change too lost its refusal. The relay then took another player's move to that channel for its own, and `PhonesTest.soIsOneThatItHasTunedToAChannelThatThePhoneWasRefused` failed.

**What stays.** A request that has already reached an agent, such as a paused one, may be carried out. The relay then asks again at once.

**Tests.** Both cases of `BoxesTest.soDoesOneThatComesBackWhileNoAgentAnswers` failed without the fix. The tester's script passes on real processes, for a box and with `--phone`.

**Cost.** A Hello and a request when a device returns during its leave.
