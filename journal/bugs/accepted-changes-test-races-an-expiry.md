# `AcceptedChangesTest` races a tier's expiry

**Found by** the lead, a model, in one of 17 runs. It is a fault of the test.

**Cause.** Its random calls end by disabling a tier for 3 s, and it then demands the same state before and after a restart. The failing run's difference was not kept, so this is the only state that we found to change with time, and not a proof.

**Fix.** Tiers that would end soon are disabled again for an hour before the state is read. The comparison is as it was, except that it no longer includes whether a site has yet to report, which a restore changes on purpose.
