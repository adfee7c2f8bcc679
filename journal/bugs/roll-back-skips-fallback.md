# A roll-back to 0.3.0 skips a standing fallback

**Found by** the project's own records. It is open, and no fix was built.

**Cause.** A forwarder saves a fallback as rules for cohorts, which 0.3.0 does not know and skips. It then delivers the table from before the fallback until an agent mends it.

**Why it stays.** The reader is a release that has shipped, and the roll-back that promises this is the one from 0.4.0, whose writer has shipped too. The changelog's steps for it say to wait while `fallback_standing` is raised.
This release could save every fallback viewer by viewer as well, which is the cost that [rules for cohorts](../rules-for-cohorts.md) removed from the path of a cut. That would help only a roll-back over two releases.

**Test.** None, since it needs the program of 0.3.0.

The same goes for the other fault of that roll-back: 0.3.0 drops a source's next numbered cut if a call without a sequence came before it. No code of this release takes part in either.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). Going back to 0.3.0 is no longer offered.
