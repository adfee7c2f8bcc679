# A cut-off site whose reading flapped alerted nobody

**Found by** the `oncall` tester, a model.

**How it showed.** In 80 s, both alerts were only ever pending.

**Cause.** A site has one condition, and each change restarted both timers.

**Fix.** `TiercastSiteCutOff` counts both conditions.

**Test.** `alerts-test.yaml`.

**Cost.** A pending budget now raises both alerts.
