# Stray quotation marks swallow a row that alone has a space

**Found by** the model tester `last-fixes3`. It is open. 0.4.0 loses the row too, but it was refused before [the rule about spaces](bug-ditto-marks-as-names.md).

**Cause.** `Table.looksLikeARow` takes a line with a space after a comma for a list in a note, unless the header or the row above has one too. Someone who aligns a short number with a space defeats that.

**A lead.** The note and the row are the same bytes, so a third rule would fail too. A refusal names its line and loses nothing, so the rule about spaces should go, and such a note be refused again.

The same tester saw that a region `/` or `-/-`, meant as "none", is refused as a ditto mark. The error names the cell.

**Test.** `TableTest.aStrayMarkSwallowsNoRowThatIsAlignedWithASpace`, which is expected to fail.
