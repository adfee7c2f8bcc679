# The monitor ignores the outgoing shaper of any router port of a bridge

**Found by** the model tester `tester-wire-fixes`. It came with the fix for a site that uploads more than it watches, and 0.4.0 does not have it. It is open, and no fix has been tried.

**How it shows.** TV left by a port with `mcast_router 2`, shaped to 2 Mbit/s, on a bridge that no forwarder steered. The budget stayed at 100 Mbit/s.

**Cause.** `InterfaceGauge` takes that flag for the mark of a forwarder's uplink, and lets it overrule the counters. Operators set it too.

**What to try.** Use a mark that only the forwarder makes, or refuse to guess when the flag and the counters disagree.

**Test.** `tools/known-bugs/bridge/monitor-ignores-shaper-of-a-router-port.py`, which is expected to fail.
