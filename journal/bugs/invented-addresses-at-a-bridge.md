# Invented addresses at a site that steers video

**Found by** the project's own records.

**How it showed.** One tier without an address cost such a site the whole channel. Viewers who were on it when the forwarder first got `--bridge` stayed there, with no picture and no word.

**Cause.** Only the agent knew that the site could not show the tier, and all that it could do was refuse requests. The planner had one lineup for all sites.

**Fix.** The leader marks the site's budget `real_addresses_only` while the forwarder steers video and the catalog has an invented address. `Lineup.under(budget)` then gives the catalog without those tiers. A change of the mark counts as a new lineup, so the code for withdrawn tiers moves viewers to real ones, or parks them with `CATALOG`, and brings them back later. The planner, the fallback, the link filter's steps, `why` and the previews all take the lineup from the ledger, so the leader is the mark's only author. The agent refuses a channel that has no real tier, and a partly invented one until it has installed the mark.

**Ways that lost on reading.**

| Way | Why not |
|---|---|
| Leave such tiers out at all sites | Sites that only count bytes would lose tiers that 0.4.0 gives them. |
| Let the agent end those viewers' sessions | It would tell them that they had expired, and they could not rejoin. |
| Plan from the forwarder's vitals, with no saved mark | A restarted leader has not heard them yet, and a fallback must be a function of the table. |
| A field of its own in the ledger | A node of 0.4.0 would drop it from its snapshots. It keeps a budget whole. |

**Mixed releases.** A leader of 0.4.0 keeps the mark and ignores it, so it may put a viewer on an invented address, as it always could. `Lineup.isThatOf` therefore also looks at a marked ledger's groups, and the next new leader moves that viewer. This was tested with a hand-made record, not with the old binary.

**Cost.** Nothing changes at a site without the mark. A marked site's plans each look through its open groups. The checker does not know the mark, and no scenario steers video on invented addresses.

**Tests.** The controller's `InventedAddressesTest`; `LineupChangeTest.aFallbackOpensNoTierThatTheSiteDoesWithout` and `aViewerThatAnOlderLeaderLeftOnAnInventedAddressIsMoved`; `SiteConcernsTest.aChannelIsServedOnTheTiersThatHaveAddresses`. The two expected failures in `SiteConcernsTest` ran against scripted controllers that do not plan, so no fix in the planner could have passed them. The first now has its controllers commit the mark. The second became `InventedAddressesTest.viewersLeaveInventedAddressesOnlyAtASiteThatSteersVideo`, with real controllers.

The model tester `wire-fixes3` saw that `whatif` still counted such tiers in what a site needs. It now takes the site's own lineup (`SiteReplanTest.aSiteThatSteersVideoNeedsNoTierThatHasNoAddress`).

**Seen failing.** A second reader took out the leader's mark, its keeping over a restart and each of the two ways to clear it, and every case of `InventedAddressesTest` failed for one of these. The lab's `SteeredSiteTest` now plays the whole path with a real forwarder, agent, controllers and client. It fails without the mark, if the agent drops the forwarder's word, and if the agent goes on refusing the channel.
