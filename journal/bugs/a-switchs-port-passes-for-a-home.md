# A switch's port name passed for a home

**Found by** `tools/boxes/ports.py`, once a slash had come to begin a home. The test was then given another name. No release has the bug.

**What happened.** A bridge's forwarder read `ge-0/0/1` as a home behind the interface `ge-0`, and took the table. Its viewers lost their ports, where the table used to be refused.

**Fix.** A home needs a letter after the first slash, as switches number their slots and ports. Asking the bridge for its ports, or the site for its links, would make a table's fate depend on the order in which things are set up.

**Tests.** `ports.py` has its old name again. `CentralPortsTest` had passed throughout, since it used another check than the forwarder's. It now uses that one.
