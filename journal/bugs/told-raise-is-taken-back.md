# A raise that its viewer had heard was taken back

**Found by** the project's own records. The `owner` tester, a model, wrote `told-raise-is-taken-back.py`.

**How it showed.** The only agent died just after a raise, and the forwarder returned on an old disk. The viewer listened to 7,800 kbit/s, and was sent a lower group.

**Cause.** An opening gave each viewer the lower of its stored tier and its surely delivered one, so that nobody would be raised on an old report. An owner that lived also dropped a raise that only its lost standby had told of.

**The fix.** The opening [asks the viewer](../asking-the-viewers.md), and keeps a raise that it has heard. A silent viewer keeps it if the disk is known to be lost.

**Tests.** `RecordsInDoubtTest.aRaiseThatWasHeardOutlastsTheDiskAndTheAgent`, and `OpeningTest.aRaiseThatOnlyALostStandbyHadToldOfOutlastsTheDisk`.

**What is left.** A silent viewer loses the raise if the disk is a copy from just before it. `OpeningTest.onADiskFromJustBeforeItOnlyItsViewerCanShowThatItWasDelivered` expects that.
Keeping every silent viewer's raise was built first. It passed the tester's script, but delivered old raises after a plain restart, so we took it back.
**The script therefore still fails.** Its viewer is silent, and its site writes nothing between the copy and the raise.

**A lead.** An owner could deliver an empty record before a raise at a quiet site, and hold the raise until the controllers know of that. Only a copy from within that one commit would then pass for the forwarder's own disk. It narrows the case without closing it, and was not built.

**Cost.** After a disk that is known to be lost, a silent viewer can get a stored raise that was never delivered.

**Closed in 0.8.0.** An opening now [rolls every stored step forward](../one-round-trip.md), and asks nobody. The tests above gave way to `RollingForwardTest` and `OneCommitTest`.
