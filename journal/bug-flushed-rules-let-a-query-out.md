# A query could leave while the firewall was reloaded

**Found by** the model tester `network`, as a lead.

**How it showed.** With the rules flushed, one query of the bridge made the upstream switch send every group, and nothing ended that for 255 s.

**Cause.** The cure for that was armed only at the forwarder's start.

**Fix.** It is armed again whenever the rules have to be put back, unless unasked video was arriving before. It still drops the uplink only if such video then comes.

**Test.** `RealNetworkIT`, story `aQueryThatLeftWhileTheRulesWereFlushedIsCured`.

## A new port is still unguarded until the next survey (K57)

Only `meta ibrname` ties a port that the rules have never heard of to its bridge. The tests' kernel refuses it, so a rule with it could not be tried. Guarding every unknown port would take IGMP from new ports of the host's other bridges, for good while the forwarder is stopped. `RealNetworkIT.aNewPortIsGuardedAtOnce` is expected to fail. An offloaded bridge is still not detected, and there is none here to try.
