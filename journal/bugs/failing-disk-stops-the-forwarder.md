# A forwarder did not start on a failing or read-only disk

**Found by** the `ledger` tester, a model, with `read-only-disk-stops-the-forwarder.py`.

**How it showed.** A forwarder that had gone on from memory exited at each start, so its sites refused every request until the disk was mended.

**Cause.** The start survived only a full disk. On a read-only file system it could not even open the folder's lock, or any file, since all were opened for writing.

**Fix.** Once the tables are read, only an unknown format and a lack of permission stop the start, since those are mistakes of the set-up. On a read-only file system the folder takes a shared lock and opens its files for reading, so the tables and the revocations are still read. It takes the whole lock before its first write.

**A first version went too far.** It also started when it could not read the log, and saved its empty tables over that once the disk was well. The `rewire` tester, a model, showed that with `unread-tables-are-overwritten.py`.
A failing disk from which no table has been read stops the start again (`itDoesNotSaveOverTablesThatItCouldNotRead`). A read that fails partway, after every file has been read once for mending, leaves an old disk.
Cutting off an abandoned write had failed at its sync, before the log was read, so that failure is now reported after the reading.

**Test.** `ForwarderDiskTest.itStartsOnAFailingDiskWithItsTablesAndSavesAgainWhenThatIsMended`. The read-only case needs a mount, so only the tester's script plays it.
