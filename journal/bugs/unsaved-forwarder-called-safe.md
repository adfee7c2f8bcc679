# A forwarder that could not save was called safe to restart

**Found by** the `stalls` tester, a model.

**How it showed.** Under a critical `tables_unsaved`, on a file system that gave I/O errors, `safe-to-restart forwarder` said yes. The forwarder then did not start again.

**Cause.** The check looked at free bytes, which are one reason for being unable to save, and not at what the forwarder says of itself.

**Fix.** It refuses while the forwarder reports `tables_unsaved`, which now covers [a hung disk](../a-disk-that-hangs.md) too.

**Test.** `RestartSafetyTest.aForwarderThatCannotSaveItsTablesMayNotComeBack`. There is no cost.
