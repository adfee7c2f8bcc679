# Planned work at 100% parked viewers once the uplink had been enlarged

**Found by** the `nightshift` tester, a model (nightshift-3).

**How it showed.** Work was planned at 100% of 10 Mbit/s, and the uplink then grew to 100. At the start three viewers were parked, with paging off. After a smaller TV share, a planned 50% raised the budget.

**Cause.** A share became a rate when it was declared, up to a year before it bound.

**Fix.** A planned declaration keeps its share, and the site's leader commits a new figure whenever the normal budget changes while it is due. It waits for a site that has yet to report. Like any share, it keeps its figure once it binds.

**Options that lost.** A share that always follows would let a change of the network park viewers without leave, or make the site hold a base above its real uplink. Refusing the change would not cover a race, or an uplink that a site hands back.

**A fix that failed.** My first one passed its test and not the tester's script, since the client turned each share into a rate when it took its turn. A dry run now names the share, and the client passes that on.

**A gap in the fix.** The `refound` tester, a model, restored a backup from before the uplink grew. The restored cluster started the share under the old figure before the site had reported, and that copy then won the join. A share now stays due until its site is granted, so the site's copy is further on, or else ours is reckoned anew (`PlannedCutTest.aRestoreDoesNotStartAShareUnderTheBackupsUplink`).

**Cost.** One revision for each such site and change.

**Tests.** `PlannedCutTest.aShareIsOfTheUplinkThatTheSiteHasAtItsStart`, and `PlannedShareTest` through the client.
