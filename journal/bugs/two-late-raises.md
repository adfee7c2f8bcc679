# Two late raises whose fixes had lacked tests

**Found in** the project's own records, by the simulation (`long` seed 3048000053) and the fuzzer (`silence` seed -308998693). Trial fixes were in the history, and are now in the product as they were.

**A review stopped the timers that it had relied on.** At a restless site a review leaves a passed-over viewer to its timer. If its regrouping then ended the restless spell, the timers stopped, and the viewer waited for the next review: 12.7 s where 11 are allowed.
Such a review is now repeated at once. `RestlessSpellTest` shows it on `SiteHolds` alone.

**A rejected priority got nothing.** A basic viewer was offered room that needed a regrouping, which a silent premium viewer could then have used. The draft was rightly rejected, but the basic viewer was barred from the free uplink too, at every review.
It is now first offered only the room that needs no regrouping. `TakenRoomTest.aRankWhoseOfferIsRejectedStillGetsTheRoomThatNeedsNoRegrouping` is the seed's last state, rebuilt from eight joins.

**Cost.** A record may be drafted up to twice as often.
