# Errors printed a file's terminal escapes

**Found by** the `desk` tester, a model.

**How it showed.** An error that listed a manifest's tracks cleared the screen and set the window's title.

**Cause.** Tables and warnings replaced control characters, and the one place that prints errors did not.

**Fix.** Errors go through `Screen` too, a line at a time.

**Test.** `MainTest.anErrorPassesNoneOfAFilesControlCharactersOn`.
