# Disabling a lowest tier parks unasked, and leaves a silent viewer above its link

**Found by** the `edge` tester, a model (edge-8). Both parts are **open**. No fix was tried, since it was too late in the session to change the planner.

**How it showed.** A lowest tier was disabled for 5 s. A full site parked other channels' viewers, though the command had no `--allow-parking` and gave no warning. At another site, a viewer with a link of 1,500 kbit/s that had stopped reporting stayed on 2,500 after the tier was back.

**Cause.** Both came when [an unavailable tier became no tier](dead-lowest-tier-keeps-its-viewers.md). `TierCalls.disable` makes no preview, as `ConfigCalls.apply` does, and the site does not put the change off. Nothing undoes the forced raise of a viewer that is not measured.

**Tests.** `NoParkingTest.disablingALowestTierAtAFullSiteParksNobody` and `UnavailableTiersTest.aSilentViewerOnAWeakLinkReturnsToALowestTierThatIsBack` are expected failures. The first shows the site's part, and not the command's missing warning. The second uses a dead tier. The tester also saw a silent critical screen stay low after it gave way on a rated port, which no test shows.
