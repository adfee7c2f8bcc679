# A ditto mark became a channel, or left a site out of its region

**Found by** the model tester `desk3` (`ditto-in-channel-column.py`, `region-cut-misses-dittoed-sites.py`, `two-line-note-is-refused.py`).

**How it showed.** A catalog has a row for each tier, so its channel names invite ditto marks. A channel named `"` took the upper tiers of all the others, and channel 2 played another programme.
A region's cut missed sites whose cell was `- " -`, `-//-` or `»`, or was merged with the one above.

**Cause.** [The last fix](region-cut-misses-sites.md) refused a few marks in one column.

**Fix.** `Row` refuses a ditto mark in any cell that is read as text, and the rule for regions is gone. A mark is known by its Unicode class. A lone dash still means "none".
Merged cells are saved as empty ones, which no reader can tell from a site in no region. They first got a warning, so that tables which follow the manual would keep working. That was no fix, since the region's cut still missed those sites.
Now an empty region right below a named one is refused, which is the only place where a merged cell can be. The cost is that such a table needs a `-` for each site in no region.
Moving the rule to `Row` had also let a ditto mark pass as a region in a YAML list, so both ask `Written.noDitto`.

**A regression beside it.** [The rule for swallowed rows](open-quote-drops-table-rows.md) refused a note whose second line was `100, 101, 102`. A rule that took spaced numbers for a note lost rows twice, first for the model tester `player-fixes3` (`stray-quote-drops-a-site.py`), and [was removed](aligned-row-is-swallowed.md).
The tester's lead was to count the line's cells, but rows may leave out their last ones, and a row that is missed is lost in silence.

**Tests.** `NetworkFileTest.noDittoMarkOfAnyFormIsAName`, `mergedRegionCellsAreRefused` and `aDittoMarkIsNoRegionInAListEither`.
