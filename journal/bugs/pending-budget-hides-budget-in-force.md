# A pending budget hid the one in force from a stale standby

**Found by** the model tester `tester-site-fixes`.

**How it showed.** A standby missed a cut to 2,000 kbit/s. The owner and the forwarder were lost, and a second cut stayed pending. The standby heard the controllers for 8 s, and still put its 20,000 kbit/s on the new forwarder for up to half a second.

**Cause.** The controllers [named a budget](stale-standby-overspends.md) only if the newest one was installed.

**Fix.** Each replica remembers the last budget that it heard an owner had installed, and names that.

The tester also proposed that an agent hold its table back for any waiting step with a lower budget. We did not, because an owner that is cut off would then leave its site dark for a budget that is not in force.

**What is left.** A replica that has restarted since the owner died names no budget, and neither does a grant that no refusal preceded. Both are from reading the code, and have no test.

**Test.** `SiteProtocolTest.aStandbyHearsOfTheBudgetInForceWhileALaterOneIsPending`.
