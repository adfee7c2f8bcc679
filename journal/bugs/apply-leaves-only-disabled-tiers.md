# A change of the network left a channel with only disabled tiers

**Found by** the `refound` tester, a model (refound-3).

**How it showed.** A rollback removed all of a channel's tiers but the disabled one, and its viewer was sent to that.

**Cause.** Only the call that disables a tier checked that one stays in service.

**Fix.** An apply or a rollback makes the same check, and is refused.

**Test.** `DisabledTiersTest.noChangeLeavesAChannelOnlyDisabledTiers`.
