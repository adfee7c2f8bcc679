# A mend guesses what a lost table held

**Found by** the project's own records. What is left of it is a limit.

**How it shows.** A site loses its newest table and all its agents. The mend takes back a rise that was delivered but not yet confirmed, and carries out an ended cut that was never delivered. Those viewers stay low until they are measured.

**Why it has no fix.** The controllers hold the same bytes whether or not the last records were installed, as with [a lost fallback](fallback-lost.md). The mend takes the lower of the two answers, which raises nobody unmeasured.

Another message does not close the gap. An install and the controllers' knowledge of it are on two machines, so one comes first. If the site delivers first, the loss can come before its report. If it first announces that it will, the loss can come before it delivers. Either way two histories, one with the install and one without, leave the same bytes at the controllers and none at the site. Only the viewers differ, and a viewer that reports is measured, which ends the guess anyway. The guess matters only for those that say nothing.

**Tests.** `MendTest.aLostTableIsMendedToARiseThatOnlyTheSiteKnewToBeInstalled` and `aLostTableIsNotMendedDownToAnEndedCutThatWasNeverInstalled` are expected to fail. The tests beside them demand the lower answer for the other history, so both cannot pass.

**On the chain.** An opening makes the same two guesses, so the bug did not go with the mends. Its expected failures are now in `OpeningTest`.

We tried trusting a reloaded table that is no older than the log's base, and of the same epoch, since an old disk must then be from the last 200 ms of activity. The ended cut and the join that parks both passed.
But at a quiet site such a disk can be hours old, and it then lost an admission that its viewer had heard (`anOldTableLosesNoAdmission`, and the fuzzer's mix `lone`). Carrying out a stored record gives what would have happened had it come a moment sooner, so that stays the lesser harm.
The last raises have the mirror fault: keeping them would deliver unmeasured a raise that was only stored (`aRaiseInTheLogIsNotDeliveredUnmeasured`).

**With a living owner** there was no need to guess, and [that is fixed](opening-carries-out-what-nobody-was-told.md). For a dead one, the `chain` fixer, a model, weighed two more ideas and built neither.

- **Tell viewers only once the controllers know of the delivery.** No viewer could then have heard of the log's tail. But the forwarder has already moved the viewer, often without a handoff, so each such move would be dark for a round trip, and for as long as a cut-off lasts.
- **Ask the joiner.** One that still repeats its request has heard no answer, so its join could be dropped where it would park someone. The opening would have to wait for it, for seconds if it has heard `pending`, while the site is above its link. A silent joiner would leave the guess as it is.

**How it ended.** By [the argument for any protocol](../what-no-opening-can-know.md), one of the two guesses must remain, and the tests now hold how far each goes. Seed 7200044 of `tiers` showed the lost raise, and the checker was given no excuse for it.

One part did have a fix. An opening that carried out a stored join was installed even if the link had shrunk again, so the join took effect above the link until the next cut. Making the opening again would never end under a sinking link. It now takes its early cut along in the same install.
`OpeningTest.butIsNotDeliveredAboveALinkThatKeepsShrinking` was an expected failure. Where no early cut is allowed, as on a path of over 500 ms, the opening still goes first, since the only other choice is the table that is further above the link.

**The second reader, a model, put it back among the known issues.** [The argument leaves fixes that only cost time](../what-no-opening-can-know.md#why-all-five-are-known-issues-again).
