# A successor carried out records that were never delivered

**Found by** the `owner` tester, a model, with `successor-parks-for-a-stored-join.py`.

**How it showed.** The forwarder and the owner died with a join between them, and the link shrank. The next owner admitted the join, and parked a viewer for it. An ended cut was carried out likewise.

**Cause.** Viewers were answered at the delivery, which only the forwarder's disk recorded. That disk may be old, so every stored record had to count as told.

**The fix.** [Admissions wait for a quorum, and members say what they have heard](../asking-the-viewers.md). The script passes.

**Tests.** `OpeningTest.norAfterTheForwardersRestartEvenIfALostDiskHadDeliveredIt` and `norDoesItIfTheForwarderHasRestartedToo`.

**What is left.** A member that says nothing keeps its stored move. `OpeningTest.onlyAViewerThatSaysNothingKeepsAMoveThatWasNeverDelivered` expects that.
