# Loading a saved ruleset darkened every port that was added since

**Found by** the model tester `wire-fixes3`. It came with [the guard for new ports](new-port-is-unguarded.md), and was in no release.

**How it showed.** At each reload of the firewall from a file that held the forwarder's table, newer lines had no video for 0.2 to 0.9 s. With the forwarder dead they stayed dark.

**Cause.** The guard dropped video from the uplink to any port that was not in the set `lines`, and the file brought back an old set.

**Fix.** The guard is undone. To the rules, a port that an old copy does not list looks just like a new one, so a rule that keeps video from one keeps it from the other.

**Cost.** A new port is again unguarded for up to a second.

**Test.** `RealNetworkIT`'s story `anOldCopyOfTheRulesDarkensNoNewerLine`.
