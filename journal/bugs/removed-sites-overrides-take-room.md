# The overrides of a removed site took room for good

**Found by** the model tester `desk`, by reading, as a lead.

**How it showed.** They counted towards the cluster's 100,000. The refusal said to clear some, but a call that names a removed site is answered 404.

**Fix.** They no longer count. Deleting them with the site would be simpler, but a site that is removed by mistake and rolled back would then give revoked viewers their priority again.
The cost is that a rollback can leave the cluster above 100,000, until some are cleared. The limit on the settings' size still holds.

**Test.** `PriorityCallsTest.theOverridesOfRemovedSitesTakeNoRoom`.
