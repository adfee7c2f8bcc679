# Stray quotation marks swallow a row that alone has a space

**Found by** the model tester `last-fixes3`. 0.4.0 loses the row too, but it was refused before [the rule about spaces](ditto-marks-as-names.md).

**Cause.** `Table.looksLikeARow` took a line with a space after a comma for a list in a note, unless the header or the row above had one too. Someone who aligns a short number with a space defeated that.

**Fix.** The rule about spaces is gone. It had been bent twice to tell two things apart that are the same bytes: `"VLANs:` and `100, 101, 102"` is a valid note of two lines, and also a row between two stray marks.
So one of the two readings must be wrong whatever the rule. A refusal names its line and loses nothing, and the other reading loses a site without a word.

**Cost.** A note with such a line is refused again, and 0.4.0 took it. That has no fix, for the same reason, and is a known issue.

The same tester saw that a region `/` or `-/-`, meant as "none", is refused as a ditto mark. A stroke is a ditto mark in several countries, so that stays. The error names the cell, and the changelog says to write `-`.

**Tests.** `TableTest.aStrayMarkSwallowsNoRowThatIsAlignedWithASpace`. `aNoteMayHaveALineOfNumbers` is expected to fail.
