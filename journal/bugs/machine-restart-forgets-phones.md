# A restart of the site's machine forgot its phones

**Found by** the `screens` tester, a model, with `machine-restart-forgets-phones.py`.

**How it showed.** A phone that watched on under an expired ticket got 403, and a closed one held its group until it expired.

**Cause.** The notes were only in the memories of the forwarder and the relay.

**Fix.** The relay also sends the lasting part of the phones' notes, which the forwarder saves when it has changed. That part has no place and no stream, so an old disk shows nobody a picture, and its keys end no other player's session.
Serving any lapsed ticket that the agent honours lost on reading: it would let such a ticket start a stream, and would leave the closed phone's session.

**Cost.** At most two writes of a side file a second, for which nothing waits. The file holds tickets, beside the keys that the disk had already.

**Tests.** `PhonesTest.afterARestartOfTheMachineAnExpiredTicketWatchesOnAndAClosedPhoneLeaves`, and `SiteRelaysTest.furtherNotesAreAppendedAndTheLastingOnesOutliveARestart`.
