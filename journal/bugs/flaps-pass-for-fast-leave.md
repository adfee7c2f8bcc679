# Flaps of the uplink made a slow switch pass for fast leave

**Found by** the `tenant` tester, a model.

**How it showed.** The uplink lost its carrier twice for 4 s. The next channel change at the full site put both channels on it.

**Cause.** A lost carrier reads as 0, which parks everybody and leaves their groups. Nothing more of them came, and a second such leave bore the first out. A flap of under a second would do by itself, since the groups that are joined after it show that the uplink lives.

**Fix.** Whenever the site has no room at all, `LeaveTime` drops its open trials. A leave that merely coincides with an outage is [still mistaken](stall-in-the-first-leave-overfills.md).

**Test.** `DrainingGroupsTest.norDoTheLeavesThatFlapsCause`.
Both its cases failed with the fix taken out. The tester's script passed once with it.

**Cost.** An operator's budget of 0 measures no leave either.
