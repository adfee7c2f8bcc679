# A change of channel lands far above the viewer's link

**Found by** the model tester `tester-decision-fixes`. 0.4.0 has it too. It is open, and no fix has been tried.

**How it shows.** A viewer that reported 600 kbit/s left a channel whose lowest tier is 3,000, and got 3,000 on a channel that has 400. A neighbour was lowered for it. Both were right again within 2 s.

**Cause.** `LinkFilter.stateForRequest` never goes below the tier of the old channel. It flags the state as unproven, which `Draft.seatFor` ignores.

**What to try.** For another channel, keep the present rate only as far as the reports reach it.

**Test.** `tools/known-bugs/site/channel-change-lands-above-the-link.py`, which is expected to fail.
