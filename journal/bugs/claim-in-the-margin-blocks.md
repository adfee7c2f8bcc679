# A claim in the last 1% kept a lower priority waiting for good

**Found by** the fuzzer's rule of progress (`wobble` seed 646). A critical viewer's step ended in the last 1% of a full site, so it was not raised. Its claim kept the room from a premium viewer, while a lower priority went on using it.

**Cause.** A step into the last 1% was taken only while more than 1% was free.

**Fix.** It is also taken while a lower priority is passed over.

**Test.** `NeighboursTest.aClaimInTheLastPercentIsMetIfItKeepsALowerPriorityWaiting`.

**Cost.** Such a site keeps no margin, so the next join there is likelier to move someone.
