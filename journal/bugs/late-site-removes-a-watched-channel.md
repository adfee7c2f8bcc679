# A late site's hand-back removes a confirmed, watched channel

**Found by** the model tester `restore-fixes5`. It came with the first fix of [items that were left out in silence](lost-items-are-left-out-in-silence.md), and was in no release.

**How it shows.** The lost cluster closed channel 2 and gave its groups to channel 3. After the restore the operator applies channel 2 twice, and a viewer watches it. A late site reports. Channel 2 is removed and its viewer parked, for a channel that nobody watches.

**Cause.** `YieldingMerge` took an item that equalled the backup's as merely repeated, and let it give way. An operator who exports and edits a file, and one who wants that very channel, send the same bytes.

**Fix.** `YieldingMerge` is deleted. A confirmed apply stands, the audit trail names what it keeps out, and the operator decides with the printed rollback.

**Cost.** The operator who did only repeat the channel must now roll back and apply again. Until then the lost channel's viewers are parked.

**Test.** `OffersTest.anAppliedChannelStaysThoughALostOneTookItsGroups` failed before the deletion. It replaces a test that demanded the opposite.
