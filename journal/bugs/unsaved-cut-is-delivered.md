# An early cut that could not be saved was delivered, and nobody was told

**Found by** the `owner` tester, a model, with `unsaved-cut-moves-viewers-untold.py` and `hung-disk-delivers-an-ended-cut.py`.

**How it showed.** With a failing disk and no quorum, the forwarder moved every viewer down, while the viewers stayed on groups that were no longer sent. With a disk that hung, it delivered the cut for a dip 4 s after that had ended.

**Cause.** The forwarder refused an unsaved `Fallback`. An owner's early cut had become a record, and records are delivered from memory, since the controllers have them. The agent then rightly told nobody.

**Fix.** `InstallValidator.onWritten` takes back any early cut that the disk has not taken. The validator has by then accepted later installs on top of it, so it returns to the delivered table and refuses those too. The owner voids, and has the cut stored first. A dip that has ended by then moves nobody.
The forwarder says that its disk fails until it has saved again. Otherwise the owner would retry every second, and each retry would void a cut that slow controllers were still storing. A new log may have begun with the withdrawn cut, so the table is written again.

**Cost.** With a failing disk and no quorum, the site stays above its link until either is back. A disk that stalls and then succeeds still delivers its cut late.

**Tests.** `ForwarderFallbackTest.soIsAnOwnersEarlyCutWithTheRecordBehindIt`, and in `CuttingTest` `aCutThatCannotBeSavedWaitsUntilItIsStored` and the two after it. Two older tests there demanded what an agent does with an unsaved cut. They now play it beside an older forwarder, which still delivers one.
