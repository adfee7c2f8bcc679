# A handoff kept its viewer's old priority

**Found by** the independent check's part `standbys`, while we played it for [another bug](slow-answer-in-a-takeover.md). The run was short of cores, and we nearly put all its findings down to that. This one does not depend on time.

**How it showed.** A group carried the drop precedence `premium` for a second, while a `critical` viewer was leaving it.

**Cause.** One install held a record that raised the viewer, and the next, which gave it an override. The handoff had copied the viewer's rank before either was applied. Room for handoffs was given out by that old rank too.

**Fix.** A handoff keeps no rank. It is read from the table.

**Test.** `ForwarderTest.aGroupThatIsBeingLeftCarriesItsViewersPresentPriority`. The fix costs a look-up for each comparison of two handoffs.
