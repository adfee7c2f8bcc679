# A backup without a quorum lacked confirmed budgets

**Found by** the `replicas`, `operator` and `desk` testers, all models. After a power cut with one survivor, `tiercast backup` exited 0 and replaced the last good file with one that held 0 of 6 budgets.

**Cause.** The call counted the shards' answers and never looked at their `stale` marks, and a restarted replica without a quorum holds only its last snapshot. The settings came from the local copy.

**Fix.** The settings pass [the gate](../confirmed-settings.md), and `BackupParts` requires an answer from every shard's leader, for the budgets and for the audit trail. It tries three times, since a busy shard may miss one sweep.
A lone survivor may be all that is left, so `--without-quorum` still takes a backup. That file says what it may lack, and the command refuses to write it over an existing one.

**Test.** `SettingsGateTest.aLoneControllerVouchesForNothingThatRestsOnItsSettings`.

**Cost.** A backup fails while any shard has no quorum. 0.4.0 cannot read one that has the `may_lack` field.
