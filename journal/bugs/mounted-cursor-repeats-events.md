# With a mounted cursor file, every run printed the same events

**Found by** the `reports` tester, a model.

**How it showed.** Each run ended with "Device or resource busy".

**Cause.** The file was replaced by a rename.

**Fix.** It is overwritten by one short write, which is first tried before anything is printed.

**Test.** `CursorFileTest`.

**Cost.** None.
