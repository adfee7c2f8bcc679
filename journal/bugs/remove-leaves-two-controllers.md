# `cluster remove` could leave two controllers

**Found by** the `replicas` tester, a model. One of four controllers was drained, another was declared gone, and the drained one could then be removed.

**Cause.** Only draining counted who would remain.

**Fix.** Removing a drained member is refused while another is gone and fewer than three would be left. The tester proposed that count for every member that is not gone.
That would also have refused to undo a mistyped `cluster add` in a cluster of one, or beside a gone controller.

**Test.** `MembershipTest.aDrainedMemberCannotBeRemovedOnceItIsNeededAgain`. **Cost.** None.
