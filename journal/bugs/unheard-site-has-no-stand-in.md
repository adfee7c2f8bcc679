# Nobody stood in at a site that heard but was not heard

**Found by** the model tester `tester-record`.

**How it showed.** With only the way to the controllers blocked, the owner was killed. A viewer's request had no answer for 9 s. With both ways cut, it had one at once.

**Cause.** [The fix for such a site](unheard-site-does-not-refuse.md) taught the owner, but not the standby, that it is cut off. The standby went on claiming the site from controllers that could not hear it.

**Fix.** `Hearing.isCutOff` has the same test.

**Test.** `OwnerSuccessionTest.oneStandsInAtASiteThatHearsButIsNotHeard`. The tester's script has an answer after 0.7 s. There is no cost.
