# Reloading a saved firewall parked viewers

**Found by** the `boxes` tester, a model, with `firewall-reload-parks-viewers.py`.

**How it showed.** A stream of 1,600 kbit/s was said to bring 5,764, and its only viewer was parked.

**Cause.** The saved ruleset held the forwarder's counters. The meter took a counter that had fallen for a new one, and added all of it.

**Fix.** Counts are believed only if, just after they were read, the kernel has the table and the counting rules that the forwarder had installed just before. Otherwise the table counts as missing until the next survey replaces it. Comparing only the table's handle would miss a copy that is loaded without a flush, which counts each packet twice. The ruleset's generation was no use, since every handoff changes it.

**Cost.** Each reading of the counters makes two more netlink requests.

**Test.** `KernelStateIT`, the story `aSavedFirewallsCountsAreNotTakenForTraffic`. `LinuxBridgeIT` failed at first: it started its "earlier" forwarder after the one under test, and so expected counts from a foreign table. It now starts it first.
