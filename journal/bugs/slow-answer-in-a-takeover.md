# An answer came after 5 s in the independent check's takeovers

**Found by** the independent check's part `standbys`, with seed 154012, on crowded cores (the other half of KR3). **It is open.**

**How it showed.** One request had no answer for 5.05 s, against the 2 s that are promised.

**What we tried.** We played that seed on four cores of its own. It failed with 149 late answers, but a site was short of a core for 89% of the run, which spoils it.
We followed two of the requests. The first was sent 0.5 s before its owner was paused, and was answered when that owner woke. In those 6 s each controller waited 3.4 s for a core, and the tool's own viewers 3 s.
The second was redirected after 1.2 s, and the site was open after 2 s. Its viewer, which the tool ran seconds late, then had its clock refused again and again for 5 s.

**Likely cause.** It is the tool's own starvation, but that is not shown. The part needs a run on eight cores or more before anything can be said.

**Test.** None. The five long parts are not yet in CI, since none has been played ten times. One round of all five takes this machine about seven minutes.

**A smaller audience does not help.** With 800 viewers the part still kept 3.6 of four cores busy, since its cost is in starting nodes and reading ledgers, and the run was spoiled. Its first late answers, of 6.6 s, came when an owner was killed together with its forwarder. The standby then cannot see that death, and waits until the controllers grant it the site.
