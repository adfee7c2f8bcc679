# A monitor's name without a reading counted as a link of 0

**Found by** the model tester `site-fixes3`, by reading, on the day that the ledger began to name the monitor of its reading. It was not shown on real processes.

**Cause.** A leader of 0.4.0 keeps the fields that it does not know. So when it withdraws a reading, the name stays. `KnownReading` asked only for the name, and read the missing figure as 0. Beside a forwarder with an old disk, the site would have parked everyone.

**Fix.** It asks for the figure too.

**Test.** `KnownReadingTest.aMonitorsNameWithoutAReadingIsNoLinkOfZero`.
