# A cut-off agent called a ticket under a new key not genuine

**Found by** the `clients` tester, a model.

**How it showed.** The key was rotated while a site was cut off. A page that took its new ticket got 401 and closed for good.

**Cause.** An unknown key and a wrong secret gave the same answer. A socket also gave up its old ticket before the new one was checked.

**Fix.** A key id above all that the site has gets 503. A socket keeps one visit, whose ticket is replaced on the lane only once the new one is accepted.

**Test.** `WebPlayersTest.aKeyThatTheSiteHasNotHeardOfIsNoForgeryAndCostsASocketNothing`.

**Cost.** Another cluster's ticket with a higher key id gets 503 for ever, with words that name the key.
