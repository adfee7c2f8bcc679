# A paused relay ends the sessions of boxes that still watch

**Found by** the tester `players`, a model, as players-1. It paused both relays for 70 s, and saw the bug in one run of five, since the second relay usually took over on waking. With one relay, the fixer's first run showed it: of eight premium boxes at a full site, one had to join again and one lost its room to a basic viewer.

**Cause.** A membership ended 65 s after its last report, though no query had been sent. On waking the relay ended them all. Its query allowed 2 s for an answer, and `ProxyViewer` left after 1 s. A phone's 15 s, the roll call after a takeover, and the second between a leave and a join ran on in the same way.

**Fix.** `StallGuard.awakeMs` is a clock that advances by at most 400 ms between two beats. `LineMembership`, `Phone` and `ProxyViewer` time all their waits by it. General queries keep the real clock, so one goes out on waking, which a snooping switch may need.

**Not taken.** Extending each membership on waking would have needed the same special case for each of the other waits.

**Tests.** `BoxesTest.aRelaysOwnPauseIsNoSilenceOfItsBoxes`, `norDoesItUseUpTheTimeForAChannelChange` and `PhonesTest.theRelaysOwnPauseIsNoSilenceOfItsPhones` failed without the fix. The tester's script with `--alone` failed before it and passed after it, once each.

**Cost.** A box that was unplugged during a pause keeps its room for up to 65 s after it, and a phone for 15 s.
