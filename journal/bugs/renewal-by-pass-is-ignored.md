# A renewal that only its pass showed left the old ticket in charge

**Found by** the `homes` tester, a model.

**How it showed.** A CMCD player got a pass for its new ticket, as the set-ups do, and reported with it. After the old key was retired the session still had the old priority, and the old ticket could end it.

**Cause.** [One ticket governs](../one-ticket-governs.md), and that design gave passes no say, since an older ticket's pass had taken a viewer off its line. But `/v1/pass` needs no session, so such a player never showed the new ticket in any other way.

**Fix.** A pass counts if its ticket is valid and was issued later than the one that governs. Only that ticket's holder can have made it, and a copy from a log can do no more than put the operator's latest word into force.
Having `/v1/pass` itself weigh the ticket lost on reading: any agent answers that call, also one that does not own the site.

**Tests.** `EndedTicketsTest.aRenewalThatOnlyItsPassShowsTakesTheSessionOver`. `TicketModelTest` had the same mistake in its model, and one test demanded it, which now uses an older pass.
