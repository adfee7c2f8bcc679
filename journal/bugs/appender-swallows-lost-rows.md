# Rows could vanish from a minute that counted as whole

**Found by** a model that read the documents and the sources.

**How it showed.** It was read in the driver's source.

**Cause.** `DuckDBAppender.close` swallows the error of its last flush.

**Fix.** The writer flushes first.

**Test.** `HistoryFilesTest.rowsThatFindNoMemoryFailTheirWrite`.

**Cost.** None.
