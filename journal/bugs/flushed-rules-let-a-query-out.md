# A query could leave while the firewall was reloaded

**Found by** the model tester `network`, as a lead.

**How it showed.** With the rules flushed, one query of the bridge made the upstream switch send every group, and nothing ended that for 255 s.

**Cause.** The cure for that was armed only at the forwarder's start.

**Fix.** It is armed again whenever the rules have to be put back, unless unasked video was arriving before. It still drops the uplink only if such video then comes.

**Test.** `RealNetworkIT`, story `aQueryThatLeftWhileTheRulesWereFlushedIsCured`.

The test for video that came before [was mended later](bridge-reload-drops-a-healthy-uplink.md). [New ports](new-port-is-unguarded.md) have an entry of their own.
