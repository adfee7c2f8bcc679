# Mirrored TV was counted as shaped, and a dead redirect as no limit

**Found by** the model testers `wire-fixes` and `network`.

**How it showed.** TV that a match-all mirror took past the shaper was held to its rate, and five of eight viewers were parked. When the `ifb` was deleted, the kernel dropped all TV and the reading rose to the port's speed.

**Cause.** The monitor guessed from a filter's kind of action whether the search went on. It took a redirect to interface 0 for no redirect.

**Fix.** `FilterActions` reads each action's verdict, as the kernel does, and gives each filter one fate. `ShaperLayout` folds them from the last to the first. A redirect to an interface that is down or gone gives 0. A jump, another chain, an unknown last action or a policer that lets its excess on makes the filter one that may or may not apply, so the monitor refuses where that matters.

**Cost.** Deleting an `ifb` before its filter parks the site for 2 s or more, where it used to drop the pictures unseen.

**Tests.** `MonitorIT.aMirrorEndsTheSearchUnlessItSaysContinue` and `aRedirectToAnIfbThatIsDownOrGoneLetsNothingIn`. The kernel here lacks `cake`, `netem`, policers and all actions but `mirred`. `KernelTrafficControlTest` therefore reads the messages that `tc` sends for them, which shows the layouts but not the kernel's behaviour.
