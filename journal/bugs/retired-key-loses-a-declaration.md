# Old disks lost a declaration that was sealed under a retired key

**Found by** a model, in reading the code. It had an expected failure.

**How it showed.** A site was away while a ticket key was replaced, and two controllers then came back with old disks. The site's cut was ended, though the site held it.

**Cause.** Outside a restore, a site is believed only as far as its declarations bear a live key's seal. New seals reach only a site that is in touch.

**Fix.** Each site's log notes when the site has saved a revision with the present seals. A retired key counts at that site until then. A log that has lost the declaration has lost any later note too.

**Options that lost.** Believing retired keys always would let a leaked one forge for good. A revision above the log's is no proof of a loss, since the site names it.

**Cost.** A retirement costs one small write for each site. Whoever has both a retired master key and an absent site's certificate can make up that site's declarations until it is back.

**Tests.** `LostDeclarationsTest.soItDoesAtASiteThatWasAwayMeanwhile` was the expected failure. `aRetiredKeySealsNothingAtASiteThatHasHeardOfIt` guards the other side. Neither was played on real processes.

**Later.** That note is deleted. Such a site now keeps its cut, and [waits for an operator's trust](retired-key-seals-a-hand-back.md#no-retired-key-counts-unasked).
