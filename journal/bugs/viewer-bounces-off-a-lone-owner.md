# A viewer went to and fro between a stand-in and an owner that heard nobody

**Found by** the model tester `clients`, as a lead from the code. A scripted simulation confirmed it.

**How it showed.** A site was cut off, and its owner also lost the forwarder. The standby stood in. A viewer that checked in with the owner was called back, and was then called to the stand-in again.

**Cause.** From a stand-in a viewer follows a redirect of an equal epoch, and an owner answered every check-in with one.

**Fix.** An owner that hears neither forwarder nor controller does not call a viewer away from a stand-in, unless the viewer says that it is waiting for an answer there.

**Test.** `StandbyTest.aViewerStaysAtTheStandInWhileTheOwnerHearsNobody`.

**Cost.** None.
