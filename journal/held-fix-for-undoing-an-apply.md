# A fix for undoing an apply after a restore, which is held back

The work is in the history as `2f37c184`. Revert `47431cb4` to apply it. It came too late for a full run of the tests and for a tester, so the product does not have it. What follows describes the code with it applied.

## The shared cause
An apply after a loss dates everything that it names, and the join threw away whatever lost to those dates. So the controllers could neither take the ruling back, nor tell what the operator had changed from what the file only repeated.
`Settings.unruled` (field 76) now keeps the network as it would be with no apply since the loss. It is set aside at the first apply while a site is in doubt, and every hand-back is joined into it too.

## The printed rollback did not undo an apply
- **Cause.** A rollback was one more apply, of the backup's contents, so it overruled the sites a second time.
- **Fix.** A rollback to the version that the first apply replaced gives the unruled network. While that runs, what sites hand back is committed as a new version. This also works after the sites have reported. A rollback to the running version still confirms it, as `RestoredClusterTest` demands.
- **Dropped on reading.** Giving the items their old dates back: the policy has no date of its own, and after a second loss a site's copy of the undone version would win.
- **Cost.** One more network in the settings. The undo ends when its version leaves `config history`, at a further restore or recovery, or if the settings exceed 6 MiB after trimming; in the last two cases a rollback is an ordinary apply again. `config export` of that version still shows the backup's contents; the rollback's preview shows what it will give. A rollback that races with a hand-back gets a conflict.
- **Tests.** In `OffersTest`: `anApplyThatIsUndoneBeforeTheSitesReportOverrulesNothing`, `anApplyCanBeUndoneAfterTheSitesHaveReported` and `anApplyAfterAnUndoRulesAgain`. `undo-does-not-undo.py` prints OK, and so does a variant that rolls back after the site has returned.

## A lost channel or device was left out in silence
- **Cause.** A channel that the file only repeated from the backup counted as the later ruling, and kept out the lost channel that had its groups, or the lost device that it had no score for. Nothing recorded it.
- **Fix.** `YieldingMerge`: a repeated item that is in the way, and only such a one, takes its date from before the apply, so that the lost catalog changes or removes it. What clashes with a real change still stays out, but gets a `left out` audit entry, which names the rollback that brings it back.
- **Dropped on reading.** Borrowing the missing score mends only the device. Letting an apply rule only on what it changes breaks the documented rule and its tests.
- **Cost.** A channel that the operator's file named can be removed, if the lost cluster had removed it and reused its groups or name. A clash takes several joins in place of one (not measured).
- **Still open.** After a real clash the item's viewers are parked and the sites give up their copies; the controllers' copy lasts as long as the undo. An item that an earlier hand-back has changed in the unruled network no longer counts as repeated. Nor does one after a second loss. Both cases are audited.
- **Tests.** In `OffersTest`: `aRepeatedChannelGivesWayToTheLostOneThatTookItsGroups`, `aRepeatedChannelGivesWayToTheOneThatHasALostDevicesScore` and `whatMustStayOutIsAuditedAndCanBeRolledBackTo`. `left-out-in-silence.py` prints OK with and without `--groups`.

## What was run
- All six new tests failed on the old code (with their helper `undone` set to the old rollback, `withConfig` of the restored network), and pass now. No existing test was changed.
- Passed: OffersTest, CatalogMergeTest, LostHistoryTest, MendTest, ContinuityTest, AdoptedBudgetTest, RestoredClusterTest, RestoredTokensTest, LostControllersTest, AcceptedChangesTest, ApiServerTest, AuditLogTest, ConfigCallsTest and SetupTest. My own time limit cut one run off in ApiServerTest; the rest passed in a second run.
- Each script ran once on the fixed build, with one controller. For the old build I relied on the tester's logs.
- The `restore` mix: 0 of 60 seeds failed (from 731001). A run of 200 hit my time limit after 140, with no verdict.

## What was not run
`verify`, the ITs, the `lab` module's tests, the other tests of the two modules, a roll-back to 0.4.0, and a second tester. The new branches of `ConfigCalls` have no unit test of their own: the scripts cover the undo, and nothing covers the conflict. The `left out` entry was seen only in a unit test. Find 3 was not looked at.
When this is applied, `journal/joining-catalogs.md` needs the new rule, and both finds' README rows and known-bug scripts go. `docs/operations.md` is updated.
