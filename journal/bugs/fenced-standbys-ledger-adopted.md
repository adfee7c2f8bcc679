# After a restore, an older ledger could be adopted for good

**Found by** the project's own records, by reading.

**How it showed.** If an agent with an older ledger was adopted first, the real owner's replaced it only if its version was higher than the result.

**Cause.** Only versions were compared.

**Fix.** The owner's last record is not in the adopted history, whatever its version, so its ledger is asked for and adopted.

**Test.** `LostHistoryTest.aLaterOwnersLedgerReplacesAnOlderOneThatWasAdoptedFirst`.
