# A viewer that had just left could join a full site again

**Found by** the model tester `clients3` (`n1-probe.py`). It filled a site with 100,000 sessions, of which one was watching. That viewer left, another took its place, and the first then joined again, which made 100,001.

**We hold that it is no bug.** The limit bounds the agent's memory, and the manual says that it refuses *newcomers*. A viewer that left under 260 s ago is still remembered, so its return takes no more.
The ledger has a limit of its own, so never more than 100,000 watch. Refusing the rejoin would turn away a viewer for whom there is room.
