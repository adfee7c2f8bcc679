# The monitor missed three kinds of shaper

**Found by** the `boxes` tester, a model, with `monitor-misses-shapers.py`.

**How it showed.** An uplink that was held to 1 Mbit/s kept a budget of 100.

**Cause.** A shared block's filters bear no interface's index, and were thrown away. Nothing read nftables' netdev chains.

**Fix.** Those filters are read. A netdev rule with `limit` or `fwd` is a shaper of unknown rate, unless it is for another protocol than UDP. Without that exception a common limit on ICMP would stop a monitor from starting.

**Limit.** The kernel shows nftables only with `CAP_NET_ADMIN`. A forwarder has that. The monitor's unit had not, and now has, though a monitor that is broken into can then change the host's network. The kernel has no right to read alone. Refusing to start without it lost on reading: it would stop every monitor that is run by hand, or under 0.6.0's unit, for a rule that few hosts have. No test runs the unit under systemd.

**Test.** `KernelStateIT`, the story `sharedFiltersAndTheFirewallsShapersAreSeen`.
