# An open quotation mark dropped the rest of a table

**Found by** the `desk` tester, a model.

**How it showed.** A note in an ignored column began with `"`. `config validate` called the file valid with 2 of its 10 sites. Two ditto marks dropped the rows between them.

**Cause.** The CSV library ends an open quote at the end of the file by default, and the swallowed rows lay in a cell that nobody read.

**Fix.** The library is told to refuse an unclosed quote. Ditto marks make valid CSV, so they need a rule of our own. A cell of several lines is refused if each of its quotes would stand alone in a cell.

The tester proposed a warning for any later line with many separators. That would question real notes, such as a postal address in a table of three columns, and a warning would still lose the rows.

**Test.** `TableTest.aQuotationMarkSwallowsNoRows`.

**A first rule was wrong both ways.** It only counted separators. The `decision-fixes` tester, a model, showed that it refused a two-line postal address (`two-line-cell-refused`), and missed ditto marks in rows that leave out an empty last cell (`ditto-marks-drop-rows`). `TableTest.dittoMarksAreToldFromAnAddressOfTwoLines` has both.

**A second rule was too narrow.** It asked for both marks in one column. The model tester `tester-edges` lost rows to marks in two columns, and to three marks in a row (`ditto-marks-in-two-columns-drop-sites`). The columns no longer matter, and two marks in one row are refused too if that leaves the row short. `TableTest.dittoMarksInAnyColumnsSwallowNothing` shows it, and `aNoteThatBeginsOrEndsOddlyIsNoDittoMark` has the honest cases.

**Judging by the marks was not enough.** The model tester `tester-lead-fixes` closed a ditto mark with an inch mark, and put a space beside one. A cell is now also refused if one of its later lines has numbers in two of the table's required columns. The postal address, which defeated the first count of separators, has no such numbers.
