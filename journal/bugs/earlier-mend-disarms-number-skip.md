# An earlier mend kept an owner from skipping a lost fallback's numbers

**Found by** the model tester `tester-site-fixes`.

**How it showed.** As in [the reused number](lost-fallback-number-reused.md), but at a site whose link had dipped once before. The viewer ignored its move, and believed in a group that was not sent.

**Cause.** The gate asks for the skip only if it has no answer to a mend, and it remembered its last answer for good.

**Fix.** An agent that reads a reloaded table, and may have missed a fallback, forgets its last question and its answer.

**Cost.** A mend that is under way at that moment is asked for again.

**What was left.** The owner's own next fallback does not pass the gate, so [it could still reuse the number](fallback-reuses-a-lost-number.md).

**Test.** `FallbackSafeguardsTest.aRecordDoesNotReuseTheNumberOfAStandbysFallbackThatTheOwnerNeverHeardOf`, with an earlier mend.
