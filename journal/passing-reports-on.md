# Passing reports between agents

A new owner had no measurements. That made [a move down late](bugs/move-for-a-line-dies-with-its-owner.md), and [lowered viewers after a cut-off](bugs/returning-agent-plans-unmeasured.md). Sending every report to the standbys would double a site's steady work, so `PassedReports` sends only these.

| Sender | Reports |
|---|---|
| The owner, at each survey | Of a viewer whose ceiling is below its tier or whose loss has risen, with those of its line's other screens |
| Any agent, twice a second while the site has no living owner | All new ones |
| An agent that learns that another has been granted the site | The same |

They wait beside the filters until their receiver opens the site, and count only for a viewer that is still in the same group, [as are its mates](bugs/inherited-reports-lower-a-mate.md). Nothing waits for them, and without them all is as before.

**Their age** was the hard part, since agents share no clock and a briefing can wait anywhere.

- The sender dates them on the forwarder's clock, by a bound that is never too late.
- A standby has only such a bound too, which errs the wrong way for reading a date. So they are converted at the opening, whose round trip to the forwarder gives the other bound.
- The forwarder's clock can stand still, so no date is later than the briefing's arrival.
- The sender's can too, so it passes nothing from before a sleep, a new link, or a leap of the forwarder's clock against its own.
- A new link to the forwarder may mean a new clock, so the receiver then forgets them. Web reports of unknown age are never passed.

**Cost.** About 100 bytes for each viewer passed, for at most 50,000 viewers a second in a lane. A stand-in with more than that passes only some.
