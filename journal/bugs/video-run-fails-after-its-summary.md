# A video run failed after a summary with no violation

**Found by** two CI runs, in `VideoIT.aCutToThirtyPercentKeepsThePromisesAndThePictures`. The first kept only the start of the failure. The second ended with "the check never_dropped.admission judged no case".

**Cause.** The lab dialled the forwarder to watch it, and let the first audience join in the same moment. The watch needs a TLS handshake in a cold JVM, and a join needs only datagrams. If the joins won, the first table that the checker saw already held the viewers, so it rightly judged none of their joins. A scenario without channel changes has no others.

**A wrong guess.** After the first failure we read the checker's reasons for "Not a pass", and thought that none fitted twelve viewers who changed no channel.

**Fix.** Nobody joins until each site's forwarder has shown its table, and twice the checker's allowance for clocks has passed. That allowance matters if a box has joined first. Every run's first joins are now judged, where some were skipped before.

**Test.** `AudienceTest.nobodyJoinsBeforeTheCheckerCanSeeIt`, with a forwarder that takes 300 ms to answer a watch.
