# One report early in an outage let the audience expire

**Found by** the model tester `first-fixes4`, on real processes. Earlier builds have it too.

**How it showed.** Five viewers could not reach their only agent, and one report got through 16 s into the outage. The others expired at 261 s.

**Cause.** An outage is noticed at a count, every 5 s, once nobody has been heard for 15 s. It needs five viewers that fell silent within 15 s of the last one heard. A report between 15 and 20 s came before that count, and left the others too old to be silent together with it.

**Fix.** "Together" now means within 25 s: the 15 s, a count's period, and a report's interval.

**What lost, on reading.** Counting at the very moment that the 15 s are over would only have narrowed the gap to a report's interval.

**Cost.** The last five viewers of a site keep their sessions if they are switched off within 25 s of each other, where it was 15 s.

**Beside it.** If one of five silent viewers gets its leave through, the other four expire. That is the known limit for fewer than five.

**Test.** `StrandedViewersTest.norDoesOneThatGetsThroughBeforeTheOutageIsNoticed`. Five of its eight cases failed before.
