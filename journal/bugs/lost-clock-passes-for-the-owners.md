# After a restore, a lost owner's clock could pass for the new owner's

**Found by** reading, by the model that [made epochs leap](epochs-go-back-after-a-restore.md).

**How it showed.** A standby answers a check-in with a Redirect only if the viewer's clock is not the owner's. After about one restore in 4,096, it took the clock of a site's lost owner for the new one's. Viewers whose agent was gone for good then never found the site.

**Cause.** A clock id held only the epoch modulo 65,535.

**Fix.** Once an epoch has leapt, the id's next 16 bits are a hash of the whole epoch (`ViewerClock`). The chance falls to about 1 in 270 million. Ids of a cluster that was never restored are as before.

**Not chosen.** A Redirect in every answer would be exact, but a viewer that has left its owner follows one of an equal epoch, and it would end the short way for check-ins.

**Test.** The second case of `LeapingEpochsTest.aStandbyNamesAnOwnerThatHasNeverMetTheViewer` makes the bits equal, and was seen to fail without the fix. It was not forced on real processes.

**Cost.** After a restore, an owner's clock id has 21 random bits in place of 37. They matter only if one epoch is granted twice.
