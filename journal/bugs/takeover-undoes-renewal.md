# A takeover undid a ticket's renewal

**Found by** the `record`, `site` and `clients` testers, all models, separately. Their scripts are `takeover-undoes-renewal.py`, `renewed-ticket-takeover.py` and `takeover-brings-back-old-ticket.py`.

**How it showed.** A viewer renewed from `basic` to `critical`, and the owner was killed before its next check-in. The new owner made it `basic` again and parked it. It sealed the call with the old secret, so the viewer heard nothing for 18 s.

**Cause.** There were two. `ViewerBriefs.take` dropped the owner's whole contact for a viewer that had checked in. That was meant to protect the address, and took the ticket with it.
And `PriorityKeeper` believed any ticket that the agent had ever been shown, even as a standby or in an earlier ownership, above the ledger.

**Fix.** On gaining a site, every ticket becomes unproven, and the ledger's priority stands until the viewer speaks under the new clock. A standby always takes a brief's ticket.
A brief says if the owner has the ticket only second hand, and that one does not displace a check-in: otherwise a recorded Hello, or a stale ticket handed on, could make a third agent forget a good secret.

One tester proposed briefing web players' tickets too. That would have narrowed the window and left it open for a standby that is out of touch, or a former owner that regains the site. With the rule above, a web player's ticket is of no use to a standby.

A first draft ignored inherited tickets altogether. But if the owner dies between an overridden viewer's join and the note, the ledger shows only the override, and clearing it would change nothing. There, and only there, the inherited ticket counts.

**Tests.** `InheritedFactsTest.aViewerThatRenewedItsTicketSinceItCheckedInHearsTheNewOwner` and `aTicketThatTheLastOwnerNeverPassedOnKeepsItsPriority` fail without the fix. `aRenewalThatTheLastOwnerCouldNotCommitCountsOnceTheViewerSpeaks` guards the other side.

**Cost.** A renewal that the last owner had not yet committed waits until the viewer has been called over. See also [the whole list](../what-a-successor-knows.md).
