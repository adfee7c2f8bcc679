# Going back to 0.6.0 hid the history

**Found by** the `deskfix` tester, a model (deskfix-3).

**How it showed.** After the changelog's way back, 0.6.0 found none of the history, not even what it had recorded itself.

**Cause.** The checksum had gone into each file's name, and a column `parcel` into its rows. The released reader knows neither.

**Fix.** A controller's own files have the names and columns of 0.6.0 again. The checksum is in [the receipt](history-misses-a-file-without-a-gap.md), and copied rows are in a folder of their own. Whatever 0.6.0 writes or merges has no receipt, and is converted at the next upgrade. The released manual's DuckDB query also counts no copied row twice any more.

**Options that lost,** on paper. Keeping the originals beside the converted files lets both releases merge the same rows under overlapping numbers. A `parcel` of null passes the old reader only until it writes a file without that column.

**Test.** `HistoryFilesTest.theLastReleaseFindsItsConvertedFilesAndOursAndReadsThemBesideNewOnesOfItsOwn`.

**Cost.** 0.6.0 neither reads nor expires the copied rows. It names their minutes as gaps.
