# A history disk that was mounted late lost files

**Found by** the `history` tester, a model.

**How it showed.** After the next clean restart a file was gone, and a join with it.

**Cause.** Write numbers were read once, from the empty mount point. Start-up then took each repeated number for a merge's leftover.

**Fix.** Each write takes its number from the folder. A file is a leftover only if a merged one covers both its numbers and its minutes. Every listing leaves those out, so nothing depends on what the start saw.

**Test.** `HistoryFilesTest.aDiskThatIsMountedLateLosesNoFile`.

**Cost.** One listing for each write.
