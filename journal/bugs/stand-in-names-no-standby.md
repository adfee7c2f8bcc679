# A stand-in named no standby

**Found by** the `core` tester, a model (`stand-in-names-no-standby.py`).

**How it showed.** At a cut-off site the owner died, a replacement was started at a new address, and then the stand-in died too. No request was answered, though the replacement was well.

**Cause.** Only an owner named standbys to its viewers, and the line was hidden from whoever headed it.

**Fix.** A stand-in names the agents behind it, so its viewers check in with them. It does not brief them, since a briefing also sets the owner's clock, which a stand-in does not have. Hold-downs are thus still lost in this double failure.

**Test.** `StandbyTest.aStandInNamesItsOwnStandby`. The fix costs nothing.
