# An owner that its viewers could not reach dropped them all

**Found by** the `core` tester, a model (`owner-cut-from-viewers-drops-them.py`).

**How it showed.** Datagrams between the viewers and the owner were dropped. After 262 s all 20 were expired and dark, though the standby had answered each one's check-in all along.

**Cause.** Silence was counted by the owner alone, and news went only from owner to standby.

**Fix.** The owner already tells its standbys who has been silent for 15 s. When such a viewer checks in, the standby says so, and the owner starts its count again. Viewers that are well cost no message.

We did not make the standby take over, as the tester also proposed. A client that checks in and never reports would then pass the site back and forth. So these viewers keep their pictures, but hear of no move until the path is mended, under `viewers_silent`.

**What is left.** An only agent has no second witness. Stopping its clock while it hears nobody would keep for ever the last viewers of a night who switch off without leaving, and it sees the same in both cases.
`StrandedViewersTest.aViewerThatCannotReachItsOnlyAgentDoesNotExpire` shows this, and is expected to fail.

**Test.** `StandbyTest.aViewerThatCanReachOnlyTheStandbyExpiresOnlyOnceItStopsCheckingIn`.

**Cost.** A client that only checks in now keeps its session.
