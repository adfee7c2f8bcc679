# Disabling a lowest tier parked unasked, and left a silent viewer above its link

**Found by** the `edge` tester, a model (edge-8).

**How it showed.** A lowest tier was disabled for 5 s. A full site parked other channels' viewers, though the command had no `--allow-parking` and gave no warning. At another site, a viewer with a link of 1,500 kbit/s that had stopped reporting stayed on 2,500 after the tier was back.

**Cause.** Both came when [an unavailable tier became no tier](dead-lowest-tier-keeps-its-viewers.md). A disabling went past both guards of [a change that parks](../changes-that-park.md). And a tier that was forced on a viewer became its present tier, which an unmeasured viewer keeps for good.

**Fix for the parking.** A site leaves a disabling out of its budget while the lowest tiers would not fit, and lists it in its holdover. That is decided for each tier, so a broken top tier is still left at once. The API previews the disabling of a lowest tier, and refuses one that parks.
The leave to park is stored with the tier. The network's own leave would also have ended every other holdover in the fleet.

**Fix for the silent viewer.** The ledger keeps the tier that it came from (`ForcedRaises`), which is its ceiling unless a fresh report shows room for what it holds. That remembers a move, and no measurement. The entry ends with the record that brings a lower tier back, so a later silence lowers nobody.

| Other option, not built | Why not |
|---|---|
| Lower every silent viewer of the second tier when the first returns | One that held it by right would lose it for good. |
| A reason of its own, or one bit | A renewal overwrites the reason, and neither says how far to go back when two tiers were dead. |
| Keep it in the link filter | A restart of the agent would lose it. |

**Wrong first try.** The ceiling reached single seats only, since a cohort worked out its own.

**The checker** had the same fault, and would have called the return a lowering out of turn. It now works out for itself who was forced up (`ForcedPlaces`), lets such a viewer go back no further than its own tier, and reports a silent one that stays.

**Cost.** Disabling a lowest tier needs a preview of every site, unless it has the leave. A viewer whose link has improved meanwhile, and that is unmeasured just as the tier returns, is lowered until it reports. A forwarder of 0.6.0 drops the entries, so an agent that opens from its table leaves those viewers where they are.

**Tests.** `NoParkingTest.disablingALowestTierAtAFullSiteParksNobody` and `UnavailableTiersTest.aSilentViewerOnAWeakLinkReturnsToALowestTierThatIsBack` were expected failures. `PutOffChangeTest` and `SiteReplanTest` have more cases, and `tools/rechecks/priority-on-ports-and-groups.py` plays both parts on real processes.

The tester also saw a silent critical screen stay low after it gave way on a rated port. Raising it would need a report.
