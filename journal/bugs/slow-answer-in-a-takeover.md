# An answer came after 5 s in the independent check's takeovers

**Found by** the independent check's part `standbys`, with seed 154012, on crowded cores (the other half of KR3). [A cause that fits](#traced) is fixed.

**How it showed.** One request had no answer for 5.05 s, against the 2 s that are promised.

**What we tried.** We played that seed on four cores of its own. It failed with 149 late answers, but a site was short of a core for 89% of the run, which spoils it.
We followed two of the requests. The first was sent 0.5 s before its owner was paused, and was answered when that owner woke. In those 6 s each controller waited 3.4 s for a core, and the tool's own viewers 3 s.
The second was redirected after 1.2 s, and the site was open after 2 s. Its viewer, which the tool ran seconds late, then had its clock refused again and again for 5 s.

**Likely cause.** It is the tool's own starvation, but that is not shown. The part needs a run on eight cores or more before anything can be said.

**Test.** None. The five long parts are not yet in CI, since none has been played ten times. One round of all five takes this machine about seven minutes.

**A smaller audience does not help.** With 800 viewers the part still kept 3.6 of four cores busy, since its cost is in starting nodes and reading ledgers, and the run was spoiled. Its first late answers, of 6.6 s, came when an owner was killed together with its forwarder. The standby then cannot see that death, and waits until the controllers grant it the site.

## Traced

That last observation needs no crowded core. The `load` fixer, a model, killed a forwarder and then its owner on real processes, and all of 50 requests went unanswered for over 2 s, and up to 3.5 s, though the standby ran. The first run's record is gone, so this is a sufficient cause, and not shown to be that run's.

**Cause.** A standby without a forwarder [stood in for a waiting viewer](nobody-stands-in.md) only if it was cut off too. With controllers in reach it waited for their grant, which takes 3 to 5 s.

**Fix.** It now stands in for a viewer that has gone on saying for 600 ms that it waits. A living owner has said `PENDING` by then, so a forwarder's restart alone moves no viewer.

**A first try failed.** A client says that it waits only from 100 to 500 ms after its request, so none ever said it for that long. The standby therefore answers with a new id, which makes a client check in again with its next retry.

**Tests.** `OwnerSuccessionTest.aRequestIsAnsweredInTimeThoughTheOwnerFailsWithTheForwarder`, which failed under the first try, and the two after it, which guard the other side.

**Cost.** Beside a standby that alone lacks the forwarder, a viewer that cannot reach the owner for a second takes a detour, and a new request in that time was refused as `FORWARDER_DOWN`. That was [a bug](blind-standby-refuses.md), and is mended.
