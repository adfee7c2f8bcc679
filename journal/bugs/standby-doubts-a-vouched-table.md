# After a forwarder's restart, a quiet site's standby made no fallback

**Found by** the model tester `site`, by reading.

**Cause.** A standby that read the reloaded table before the owner had vouched for it went on doubting it until the next record. The owner's word reaches a standby only as an install that changes nothing.

**Fix.** A standby that doubts its table reads it again after such an install.

**Cost.** One more short answer from the forwarder.

**Test.** `FallbackSafeguardsTest.aStandbyMakesOneOverATableThatTheOwnerHasSinceVouchedFor`. The older test beside it shows that the doubt stays if the owner has not vouched.

On real processes, with the owner paused and the link cut, the standby fell back after 165 ms. Before the fix the table had not changed after 1.5 s. That is one run of each.
