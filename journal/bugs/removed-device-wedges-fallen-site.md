# Removing a device wedged a site that had fallen back

**Found by** the `stalls` tester, a model (`removed-device-wedges-fallen-site.py`).

**How it showed.** A join was under way as the link shrank and failed, and the operator removed a device before the site returned. The leader logged "could not be planned" for as long as the tester waited. The fallback stood, and no request was answered.

**Cause.** A lineup gives -1 for a device that it lacks, and `Withdrawals` passed that to `Ladder.playable`, which indexed an array with it. The leader dropped the mend, and the agent repeated it.

**Fix.** `Ladder.playable` answers that such a device can play nothing. Every other caller had its own guard for this, which is the sign that it belonged in the ladder.

**Test.** `MendTest.aFallbackThatOvertookAnAdmissionIsAnsweredThoughItsViewersDeviceHasBeenRemoved`. The fix costs nothing.
