# `restore --without` takes a number that the backup lacks

**Found by** the model tester `ops4`.

**How it shows.** `restore --without 7` exits 0 though there is no controller 7. After such a slip the cluster still counts on the controller that is gone.

**Cause.** The numbers were only a filter on the backup's list.

**Fix.** `ClusterInit.restore` refuses the number before it writes anything, and lists the backup's controllers.

**Cost.** A controller that was declared gone before the backup is not in it, so naming that one is refused too.

**Test.** `SetupTest.aRestoreCannotLeaveOutAControllerThatTheBackupLacks` failed before.
