# After an agent's restart, `why` hid that a viewer had not been told

**Found by** the model tester `record4` (`why-hides-a-viewer-that-cannot-be-told.py`). Release 0.4.0 has it too.

**How it showed.** A viewer was silent across the restart of its only agent, and a cut then moved it. It stayed on a closed group, and `why` gave the new tier with no caveat.

**Cause.** The agent listed as untold only those whom it had told several times in vain. It has no address for a viewer that has not spoken to it, so it never tried.

**Fix.** It also lists members without an address that have been moved since it first read the table.

**What lost, on reading.** A set of such viewers, filled when a move is owed. Every member is owed its place when the table is first read, and a standby would fill the set and never empty it. The rows already hold both numbers, so no new state is needed.

**Test.** `RestartsTest.aViewerThatTheNewAgentHasNotHeardIsListedAsUntoldOfItsMove`. **Cost.** One more pass over the packed rows for each digest, which was not timed.

**What the fix broke.** The model tester `agent-fixes4` showed that a standby which took over called a web player untold that the old owner had told. A standby reads the table long before it owns the site, and has no address for a web player.
The list now starts at the version at which the agent gained the site (`WebPlayersTest.aStandbyThatTakesOverDoesNotCallAPlayerUntoldThatTheOwnerTold`). A first test, with a UDP viewer, passed without that fix, since a brief gives the standby such a viewer's address.

**Still open.** A viewer that was moved before the restart loses its warning, since the new agent does not know what it has confirmed (`RestartsTest.soIsOneThatWasMovedBeforeTheRestart`, which is expected to fail). And after a takeover, a UDP viewer that was told and then fell silent is called untold, as it was before.
Both need the confirmed numbers to outlive the agent, which we did not build.

**How it ended.** Nothing outlives the agent, and `why` stops pretending to know. If the viewer has no fresh measurement and its last move is older than the present owner's claim, it says that whether the viewer was told is unknown, whatever the agent lists.
The controller has both facts, so the agent did not change. `ViewerCallsTest.aNewAgentCannotTellWhetherASilentViewerWasTold` replaces the expected failure, which asked the agent to list a viewer that it cannot know to be untold.
