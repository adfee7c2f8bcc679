# An inferred reading outlasted a pause of its forwarder

**Found by** seed 1 of the simulation's `congestion` mix, once a change to the controllers had shifted its timing.

**Cause.** A cut-off site could not fit an inferred reading. Its forwarder was then paused for 7 s, and the loss ended meanwhile. A forwarder withdraws such a reading once it has watched a second without loss, but the site was back before that, and cut to a figure that was 8 s old.

**Fix.** After a pause of over 3 s, a reading that the site has not fitted is withdrawn at the first tick. If the loss has lasted, it is inferred again.

**Test.** `CongestionControlTest.aReadingThatIsNotFittedDoesNotOutlastAPauseOfTheForwarder`.
