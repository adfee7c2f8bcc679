# A ditto mark became a channel, or left a site out of its region

**Found by** the model tester `desk3` (`ditto-in-channel-column.py`, `region-cut-misses-dittoed-sites.py`, `two-line-note-is-refused.py`).

**How it showed.** A catalog has a row for each tier, so its channel names invite ditto marks. A channel named `"` took the upper tiers of all the others, and channel 2 played another programme.
A region's cut missed sites whose cell was `- " -`, `-//-` or `»`, or was merged with the one above.

**Cause.** [The last fix](bug-region-cut-misses-sites.md) refused a few marks in one column.

**Fix.** `Row` refuses a ditto mark in any cell that is read as text, and the rule for regions is gone. A mark is known by its Unicode class. A lone dash still means "none".
Merged cells are saved as empty ones, which no reader can tell from a site in no region. Refusing them would break tables that follow the manual, so they get a warning with the line and the count, as an ignored column does.

**A regression beside it.** [The rule for swallowed rows](bug-open-quote-drops-table-rows.md) refused a note whose second line was `100, 101, 102`. A line now looks like a row only if it is spaced as the header or the row above is. The header alone was not enough: the model tester `player-fixes3` lost a row that was typed with spaces under a header without (`stray-quote-drops-a-site.py`).
The tester's lead was to count its cells, but rows may leave out their last ones, and a row that is missed is lost in silence. A note with a line `100,101,102` is still refused, and the error says to put it on one line.

**Tests.** `NetworkFileTest.noDittoMarkOfAnyFormIsAName` and `sitesWithoutARegionBesideOthersArePointedOut`, and two more cases of `TableTest.aNoteThatBeginsOrEndsOddlyIsNoDittoMark`.
