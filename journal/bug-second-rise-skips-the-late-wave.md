# A second rise reaches lower priorities without their extra wait (open)

**Found by** the model tester `record3`, as a lead from reading. A unit test confirms it. It was not run on real processes.

**How it shows.** A budget rises twice, 2.5 s apart. `standard` and `basic` viewers may spend the second rise 0.5 s after the higher priorities, where the manual says 3 s.
They never get it first, so the order of priorities holds.

**Cause.** `UplinkDamper` keeps a queue of rises for the early wave, but only one time for the late wave. At that time it hands on all that the early wave has.

**Not fixed.** Nothing was built. Putting the late wave off at each rise would hold the first rise beyond its promised time, for good on a budget that keeps climbing.
The right fix is a second `PendingRises` for the late wave. That is new state in `UplinkHold`, and there was no time to test it against failovers and a roll-back.

**Test.** `LateWaveTest.alsoForOneThatSoonFollowsAnother` is marked `@KnownBug`.
