# A takeover ended a session 85 s after the owner had answered its player

**Found by** the tester `ordeal`, a model, as ordeal-1.

**How it showed.** A web player was silent for 200 s. Its owner was cut off from the forwarder for 4 s, and answered one call of the player's before the standby took the site. The standby went on from 200 s.

**Cause.** The brief that ends a silence goes through the forwarder, and was lost.

**Fix.** [No new owner inherits a count](heard-viewer-expires-after-restart.md). That entry has the cost, and the narrower fixes that failed.

**Test.** `OwnerSuccessionTest.soHasOneWhoseLastOwnerOutlivesTheTakeover`, which was seen to fail without the fix.
