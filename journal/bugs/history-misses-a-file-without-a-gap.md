# The history misses a file, and shows no gap

**Found by** the `deskfix` tester, a model (deskfix-1), while it tried to break the checksums.

**How it showed.** One controller of three lacked a file of viewers' events, or its operator had deleted one that was set aside as damaged. `why --at` was then wrong and named no gap, though two controllers had the rows.

**Cause.** Coverage does not name the files that it vouches for, and the file that is set aside is the only record of the damage.

**Fix.** Each file has a *receipt*, an empty file in another folder whose name adds the checksum. A receipt without its file counts as damage. Copied files are now kept apart from a controller's own, so the loss of its own file no longer voids the copies of those minutes, and it fetches them again by itself.

**Options that lost,** on paper. Holes in the write numbers do not say which minutes are gone, and a missing last file's number is used again. Row counts in the coverage would have every question count all rows. One list of all files would be rewritten six times a minute.

**Test.** `KeptHistoryTest.aMissingFileIsAnsweredForByOthersAndCopiedFromThem`.

**Cost.** One more directory entry for each file. Whoever deletes a file and its receipt too still gets no gap.
