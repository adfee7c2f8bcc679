# The example pages lose their site when the ticket is renewed after a takeover

**Found by** the tester `players`, a model, as players-9. After the owner's death it put a new ticket into the form of examples/hls. The picture stopped, and the page dialled only the dead agent, while the site kept its session.

**Cause.** `TiercastViewer` had no way to take another ticket. Both pages closed it, and began anew at the form's address, with no standby.

**Fix.** `TiercastViewer.renew` says hello with the new ticket on its socket, and checks in again at its standbys, so the picture plays on. It also reopens a viewer that has closed over a bad ticket, since that is when most renewals come. A socket serves one viewer, and assignments' numbers and epochs are one site's, so it compares the viewer and site in the claims. For another's ticket the pages make a new viewer, as before.

**Tests.** `ExampleClassesIT.aViewerRenewsItsTicketAtTheAgentThatItHasFollowed` and `aTicketForAnotherViewerOrSiteIsNoRenewal` fail without the fix, for lack of the method. The pages' part is covered by `tools/rechecks/hls-page-loses-site-after-takeover.py`, which now renews too, and which CI does not run. The tester's script passes on real processes.

**Cost.** None.
