# A raise that its viewer had heard was taken back

**Found by** the project's own records. The `owner` tester, a model, wrote `told-raise-is-taken-back.py`.

**How it showed.** The only agent died just after a raise, and the forwarder returned on an old disk. The viewer listened to 7,800 kbit/s, and was sent a lower group.

**Cause.** An opening gave each viewer the lower of its stored tier and its surely delivered one, so that nobody would be raised on an old report. An owner that lived also dropped a raise that only its lost standby had told of.

**The fix.** A stored move stands [unless its viewer says that it has not heard of it](../asking-the-viewers.md). The script passes.

**Tests.** `RecordsInDoubtTest.aRaiseThatWasHeardOutlastsTheDiskAndTheAgent`, and `OpeningTest.soDoesOneThatOnlyALostStandbyHadToldOf`.

**Cost.** A silent viewer now gets a stored raise that was never delivered.
