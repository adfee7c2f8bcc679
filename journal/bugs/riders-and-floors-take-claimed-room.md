# On a tree, a lower priority took room that a higher one waited for

**Found by** `simulate --mix tree`, in about one seed of 80. No release has trees.

**Causes.** A raise was checked against claims by a bound, and not by the true least load. A lowered viewer was restored to a higher tier than it had had, and a rider stayed on a tier that a newcomer only passed through. A newcomer pinned a group that its device could not leave. Apart from those, claims counted tiers that nobody waited for, so a request was refused needlessly, and a hold on one branch delayed a raise on another.

**Fix.** [The journal's file](../a-stricter-checker-for-trees.md#the-findings) has each mend.

**Tests.** Six in `TreeOfLinksTest`, which fail without the fixes. The needless refusals of seeds 49, 11168 and 12307 have none of their own.
