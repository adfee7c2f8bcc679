# `why` blamed a viewer's line where the site could not know

**Found by** the project's own records.

**How it showed.** Loss on the uplink is told from a line's by [spells of shared loss](../false-blame.md). A site of under three viewers has none, and a new owner inherits none. `why` took the lack of a spell for proof, and said "its own line".

**Cause.** `Blame.doubt` listed the cases in which the site cannot know, and lacked these two.

**Fix.** It has them now, and takes the time of the measurement, so a new owner doubts only what came before it. `why` then gives what the player reported, and the reason for doubt. Passing spells to the standby would name the uplink, but would not cover a restart.

**Tests.** `PlaceExplanationTest.aNewOwnerBlamesNoLineForWhatCameBeforeIt` and `noLineIsBlamedWhereTheSiteCannotKnow`. It was not rerun on real processes, where it needs a bridge.

**The rest** of the same record is no wrong answer, since each says what it does not know, and no controller could know more (`StandingFallbackTest.whyClaimsNoTierButTheSlate`, `SiteReplanTest.aSiteThatIsCutOffNeedsWhatItNeededWhenLastHeard`). Under a standing fallback, `why` says that the tier is not known, and `lowered` is a lower bound. A controller that restarts during a cut-off overestimates the site's need, and calls it an estimate. A `simulated` site's `sent_kbps` is what its groups would cost, as the API's description says.
