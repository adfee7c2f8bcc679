# A disk from an earlier restore of the same backup replaced the cluster's settings

**Found by** the `operator` tester, a model.

**How it showed.** One backup was restored twice. A controller then started on its disk from the first restore, and the two healthy ones took its settings. A confirmed token and a viewer's revocation vanished.

**Cause.** A cluster's id is a hash of what it was created from, so both had one id, and a peer's directory of a higher version is always taken.

**Fix.** The leading keeper writes the time into the first change of the directory, which a restored cluster makes at once. Controllers name it when they dial, and refuse a peer with another, saying what to do. It takes no entry of its own, and 0.4.0 carries the field along.

**Test.** `LostHistoryTest.aDiskFromAnEarlierRestoreOfTheSameBackupIsShutOut`.

I thought of having the controller with the earlier time set its disk aside by itself. But then a mistaken restore of two controllers would make the third give up the only good copy, so that is left to the operator.
At first a cluster of one was dated too. `OldDirectoryTest` failed: a founder on its first disk then dated its own history, and could no longer hear of the real one.
