# A restarted site that is cut off shows HTTP players no assignment

**Found by** the tester `usher`, a model, as usher-3. It is the cost of [withholding a table that may be old](web-answer-from-an-old-copy.md).

**How it showed.** A cut-off site's forwarder and agent restarted on a sound disk. Each tune and each read of the assignment got 503 until the site was back, so a page that reloaded could not learn its group.

**Cause.** The agent sees the same on a sound disk as on an old one, and on an old one its answer would be wrong.

**Fixed in part.** A tune is refused as `cut_off` again, and a leave waits, with no `assignment` in either answer. The tester's script now gets that refusal.

**Still open.** The assignment is withheld. The attempt that answered from the disk is the earlier bug. Showing only assignments that are not null would still give a player its former channel. An answer that is marked as doubted would be a new feature, and released players would not read the mark.

**Tests.** `StaleWebAnswersTest.norOneThatStartsOnAnOldDiskWhileItsSiteIsCutOff` failed without the refusal. `oneOnASoundDiskShowsItsAssignment` is the expected failure.
