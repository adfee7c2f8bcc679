# A cut-off agent called a ticket under a new key not genuine

**Found by** the `clients` tester, a model.

**How it showed.** The key was rotated while a site was cut off. A page that took its new ticket got 401 and closed for good.

**Cause.** An unknown key and a wrong secret gave the same answer. A socket also gave up its old ticket before the new one was checked.

**Fix.** A key id above all that the site has gets 503. A socket keeps one visit, whose ticket is replaced on the lane only once the new one is accepted.

**Test.** `WebSocketsTest.aKeyThatTheSiteHasNotHeardOfIsNoForgeryAndCostsASocketNothing`.

**Cost.** Another cluster's ticket with a higher key id, or a made-up one, at first got 503 for ever. It now gets 401 from the owner once the leader has left its key out
for 30 s after it was shown (`AwaitedKeys`). The count is for each ticket, so that a made-up one cannot spoil the next real key. Time without word from the leader does not count.
A leader that had not heard of a rotation for all that time would make the answer wrong. `KeyringTest.aTicketUnderAHigherKeyIsGivenUpOnlyOnceTheLeaderHasLongLeftThatKeyOut` tests it.
