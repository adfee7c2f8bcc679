# A number of the configuration was used twice

**Found by** the `stalls` tester, a model.

**How it showed.** After `cluster recover`, or `init` with the old keys, another ladder got a number that a site already had. The agents planned a fallback under the wrong ladder, and stopped (`reused-config-version-kills-both-agents.py`).

**Cause.** Only `restore` left a gap in the numbers, and the same gap each time.

**Fix.** A generation numbers the configuration from the time of day, and no change of the settings is taken between a recovery and its generation. An agent that holds another catalog under the same number or a higher one hands it back, and the cluster then numbers its own past it. This removes the cause; that no site's bad state stops an agent is a fix of its own.

**Test.** `OffersTest.oneBackupThatIsRestoredTwiceUsesNoNumberTwice` and `aClusterThatWasMadeAnewTakesNothingFromTheFormerOne`, since [such a cluster no longer gets the sites](../one-cluster-one-name.md). The `restore` mix checks every number, and found that seconds were too coarse.
