# An unmeasured viewer loses a group that would have fitted

It was known only [as a count](../promise-conflicts.md), of 306 in 28 million lowerings.

**How it shows.** We played random sites of three or four viewers twice, with a tight budget and an ample one, and kept those in which only the tight one lowered the unmeasured viewer and left room for its group.
With `max_groups` of 2 and 2,600 kbit/s, the groups are 400 and 1,500. In one survey the viewer on 400 gains room for 1,500, and a critical one falls to 800. All three end on 800, though 800 and 1,500 fit.

**Cause.** The fit that follows the fall comes before the raise, so it still needs a place for 400. A fit never moves a viewer up from its lowest tier.

**Fix.** In a channel that is unserved and may have no more groups, those viewers first ride up if that gives a better set of tiers (`LowestRiders`). A measured viewer could lose its group in the same way. The 306 were not counted again, and may have had other causes too.

**Wrong guess.** A first search without the ample twin found only cases that `max_groups` or priority may force anyway.

**Test.** `RegroupingTest.anUnmeasuredViewerKeepsItsGroupUnderATightBudgetToo`.
