# A backup outgrew the JSON reader

**Found by** the tester `curator`, a model (curator-1).

**How it showed.** With 40 planned budgets at each of 3,000 sites, `backup` replaced the last good file and said nothing. `restore` refused the new one as "not JSON".

**Cause.** A backup's settings are one base64 string, and Jackson's default limit for a string is 20 million characters. Nor did the writer know the reader's limit of 256 MiB for the file.

**Fix.** The reader has no limit for one string, since every caller bounds the whole text. `JsonFiles.write` leaves the old file alone if the new one would be too large to read. Backups that were already written can now be restored.

**Test.** `JsonTest.aLargeBackupReadsBackAndOneThatWouldNotReplacesNothing` was seen to fail without the fix. On real processes, the tester's backup of 29 MB was restored, and the site that was looked at had all 40 budgets.

**Cost.** None.
