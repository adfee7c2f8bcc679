# A finished `cluster remove` or `cluster replace` fails when it is repeated

**Found by** the tester `warden`, a model, as warden-5.

**Cause.** The manual calls these commands safe to repeat, but both began by looking up the controller that they had removed.

**Fix.** A removal of a controller that is not listed says so and succeeds. So does a replacement whose new addresses are listed and whose old controller is not.

**A regression.** The first version believed a controller without a quorum, so it could succeed while the controller was still a member. The tester `porter`, a model, found that as porter-1. Such an answer now fails as before, which `MembershipCommandTest` checks.

**Test.** `ClusterChangeIT` repeats both. The tester's script was the one seen failing.

**Cost.** A mistyped number in `cluster remove` now ends with 0, though it says that there was nothing to remove.
