# The report misjudged `basic` viewers

**Found by** the `history` tester, a model.

**How it showed.** It counted 0 of 48 lowered viewer-seconds at a full site, and counted a weak line as a hold that never ended. The `console` tester, a model, saw viewers at their goal called lowered 8 minutes after a cut.

**Cause.** The history goes by the ledger's `rationed` mark, which the planner kept true only where it gives a claim. And the roll call took an old move's reason for the mark.

**Fix.** The planner corrects the mark of every measured viewer, and events take it from the ledger. Counting from the owner's totals would have mended the report, but not one viewer's past. A silent `basic` viewer keeps its mark, as before.

**Test.** `ClaimsTest.theLowestPrioritysMarkFollowsItsLinkToo`.

**Cost.** A short site looks at its `basic` viewers too, and writes a record when one's mark changes. That was not timed.
