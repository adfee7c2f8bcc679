# On a tree, a lower priority took room that a higher one waited for

**Found by** `simulate --mix tree`, in about one seed of 80. No release has trees.

**Causes.** A raise was checked against claims by a bound, and not by the true least load. A lowered viewer was restored to a higher tier than it had had, and a rider stayed on a tier that a newcomer only passed through. Apart from those, claims counted rides, so a request was refused needlessly.

**Fix.** [The journal's file](../a-stricter-checker-for-trees.md#the-findings) has each mend.

**Tests.** Three in `TreeOfLinksTest`, which fail without the fixes. The needless refusal was seen only in seed 49, and has no test of its own.
