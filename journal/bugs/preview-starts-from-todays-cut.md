# A preview said that a planned cut harms nobody

**Found by** a model, and then shown on real processes. During a cut to 2 Mbit/s that had a minute left, a cut to 4 for an hour later was said to raise four viewers. It would lower all four.

**Cause.** Every preview compared with the site as it is today.

**Fix.** If the site will have more budget by then, its copy first recovers to that, and the change is judged from there. The source's own planned declaration is left out of that budget, so that previewing it again still shows its harm. If the site will have less, the preview still starts from today, and so counts all who will be lower then.

**Test.** `SiteReplanTest.aPlannedCutIsACutThoughADeeperOneStandsUntilBeforeIt` was an expected failure.
