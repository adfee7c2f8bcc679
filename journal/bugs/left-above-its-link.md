# A viewer stayed above its link though a lower tier had room

**Found by** a second reader, a model, who narrowed the fuzzer's excuse for a viewer above its link. Five of 2,500 seeds then failed (-364, -288, 1092, 1129 and 1328). Seed 104919 had failed before.

**Cause.** `WeakLinks` chose who could not follow its link before a record was planned, and the record treated those viewers as unmeasured. In the five seeds a leave then made room, which that record could not use.
In 104919 the viewer fell as an unmeasured one would, to its lowest tier and not to its best.

**Fix.** The solver makes the choice. Where devices have different lowest tiers, a measured viewer has *last resorts*: the tiers above its ceiling, up to the one that it holds.
Viewers on one make a level of their own, after parking and before all shortfalls, weighted by priority. Every fit therefore follows each link that it can, and `WeakLinks`, the second draft and the list of stuck viewers are gone.

**One case needed more.** In seed -364 a leave frees room that either a parked viewer or one above its link could use. The parked one comes first, and a move down cannot be taken back.
Resuming in the request's own record could park the asker, so that record follows no link while someone could resume, and the next does both.
The oracle allows exactly that: one record, which settles a request, while a parked viewer's lowest tier fits.

**`wobble` seed -1548 was the oracle's mistake.** It counted the group that a stuck viewer did not have as taken from a refused request, whose own group was open all along. Kept room is now judged by the groups that viewers can keep.

**Tests.** In `NeighboursTest`, `aWeakLinkParksNobodyAndIsFollowedOnceThereIsRoom` no longer waits after the leave. `aViewerThatCanAtLastFollowItsLinkGetsItsBestOption` and `roomThatALeaveFreesResumesTheParkedBeforeALinkIsFollowed` are new. All three failed before.

**Cost.** A penalty vector has nine numbers where it had eight. A site with a viewer above its link is planned as one in shortage, so raises there wait for a review.
