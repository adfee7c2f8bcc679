# A ticket under a retired key reads and ends its viewer's new session

**Found by** the `clients` tester, a model.

**How it showed.** 15 s after its key was retired, a replaced ticket was welcomed, heard the channel, and its leave was admitted.

**Cause.** A session kept the replaced ticket as `offered` for ever, and whatever it kept was accepted.

**Fix.** `Session.sealerOf` and `Session.endpoint` ask `Entitlement`. The proposed timer on `offered` would have left the same hole for an old ticket that spoke last. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** `EndedTicketsTest.aReplacedTicketUnderARetiredKeyCanNeitherReadNorEndTheSession` and `aReplacedTicketThatSpokeLastIsToldNothingOnceItHasExpired`.
