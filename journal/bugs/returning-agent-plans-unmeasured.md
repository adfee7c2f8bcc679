# An agent that regained its site planned before it had measured it

**Found by** the simulation, in one of 60 fresh seeds: `tiercast simulate --mix restore --seed 7200001`. **It is open.**

**How it showed.** A site was cut off, its owner restarted, and the cluster was restored. When the cut-off ended, that agent opened the site again. Its next record lowered a `critical` viewer from 800 to 400 kbit/s in a regrouping, though it could have shared a group of 4,500.

**Cause, as far as we traced it.** A print of each survey showed that only three viewers were measured at the opening, and the rest 0.4 s later. The planner protects an unmeasured viewer from nothing, as the design says. But these viewers had reported all along. We think that they reported to the standby, which stood in for the owner, and that a stand-in briefs nobody. We did not confirm that.

**A lead.** A new owner could regroup nobody until it has had a second to hear its viewers.

**Test.** None but the seed.

The same campaign of 1,020 seeds had one other failure, `--mix tiers --seed 7200044`. There a forwarder returned on an old disk as its only agent died, 34 ms after a raise, and the opening took the raise back. That is the known loss of a site's last raises.
