# A flipped bit silently changed the history's answers

**Found by** the `history` tester, a model.

**How it showed.** Of 105 single flips, 11 gave other viewers, times or tiers with no gap. A reader of DuckDB's source, a model, added two more. A damaged column name was never set aside, and stopped all merging. And after an internal error the same engine would have judged every good file as damaged.

**Cause.** Damage was whatever DuckDB could not decode.

**Fix.** The checksum alone decides, and `findsDamageIn` is deleted. A merge verifies its parts, or it would give damage a valid checksum. A controller that finds damage is asked again what it has, so the first answer already has the gap, where it was a 503.

**Test.** `KeptHistoryTest.aFlippedBitIsAGapAndNeverOtherRows` and `HistoryFilesTest.aMergeGivesNoDamagedFileAValidChecksum`.

**Cost.** Damage that a file of 0.6.0 already has, and that still decodes, cannot be told from data.
