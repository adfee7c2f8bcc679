# A look-up took viewers away from a healthy owner

The `player-fixes` tester, a model, found this regression with `name-of-two-agents-strands-viewers.py`. 0.4.0 was right.

**How it showed.** A name had the addresses of both agents, and the name server changed their order. With no fault,
`tiercast watch` and the Python example went unmeasured within 20 to 40 s, and their leaves were not carried out.

**Cause.** The periodic look-up, added so that viewers follow a name that has moved, took the name's first address
blindly. That was the standby. Its redirect carries the epoch that the viewer already had, so the viewer ignored it.

**Fix.** Both clients read all the name's addresses, and move only if the present one is not among them
(`KnownAgents.foundAt`). The Java client's look-up after 2 s of silence had the same mistake and now uses the same rule.
Trying the name's next address on silence was considered and not built: a slow owner's answer could then arrive just
after the move, and leave the viewer reporting to the standby.

**Test.** `ViewerTest.aViewerKeepsItsAgentWhileTheNameStillHasItsAddress` covers both look-ups. `cli/src/test/players/test_viewer.py`
covers the Python example.

**Cost.** A viewer whose dead agent is still in the name does not try the name's other addresses. It finds the next owner
through its standbys, as in 0.4.0.

**A name that moves ahead of the site.** A name that was pointed at the standby alone before a handover still took viewers
there, unmeasured. So a look-up no longer moves anybody by itself. If the name has lost the agent's address, the client says
Hello, and moves only after 2 s without a reply, as 0.4.0 did. It never moves to a named standby, which calls it on taking over.
Following the standby's redirect of an equal epoch was rejected: that redirect may hold the very name that has moved.
The tests are `ViewerTest.aViewerKeepsAnAgentThatAnswersWhileItsNamePointsElsewhere` and
`aViewerDoesNotFollowTheNameToTheStandbyWhenItsAgentIsSlow`. It costs a Hello at each look-up while the name is elsewhere.
