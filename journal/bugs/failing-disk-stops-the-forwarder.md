# A forwarder did not start on a failing or read-only disk

**Found by** the `ledger` tester, a model, with `read-only-disk-stops-the-forwarder.py`.

**How it showed.** A forwarder that had gone on from memory exited at each start, so its sites refused every request until the disk was mended.

**Cause.** The start survived only a full disk. On a read-only file system it could not even open the folder's lock, or any file, since all were opened for writing.

**Fix.** Only an unknown format and a lack of permission stop the start, since those are mistakes of the set-up. On a read-only file system the folder takes a shared lock and opens its files for reading, so the tables and the revocations are still read. It takes the whole lock before its first write.

**Cost.** A log file that cannot even be read is not mended from its copy. The forwarder then runs from memory under `tables_unsaved`, with the tables that its agents hand back.

**Test.** `ForwarderDiskTest.itStartsOnAFailingDiskWithItsTablesAndSavesAgainWhenThatIsMended`. The read-only case needs a mount, so only the tester's script plays it.
