# An old forwarder's disk gives a viewer the priority of a ticket that it has given up, and a critical viewer is parked for a standard one

**Found by** the tester `witness`, a model, as witness-1. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** wrong answer; a committed priority is overwritten in the controllers' log.
- **Promise:** promise 4; rules.md, "A node that comes back with an old or empty disk catches up before it votes or answers"; security.md, the newest ticket governs.
- **Takes:** the site's forwarder and its agents restart, the forwarder on an old disk (one machine restored from a snapshot). When the disk was copied, the viewer had an override. It has since got a ticket of another priority, and the override was cleared (`in_force`). The viewer is silent at the restart. One that reports under a valid ticket is put right in time (`--talking`), but not one that watches on under an expired ticket (`--talking --expired`).
- **Seen:** the opening has V as `critical`. 0.1 s later the agent itself commits it as `basic`. The next cut parks V, and a `standard` viewer watches on. The other direction would promote a viewer.
- **Cause:** `AgentSite.onNote` takes any note while the keyring is empty, and nothing drops its facts when the opening then comes from the log. `PriorityKeeper.mayOverruleLedger` and `Entitlement.of` let `MemberFacts.ticketPriorityOf` overrule the ledger, though the note does not say which ticket it is about.
- **Script:** `old-disk-revives-old-ticket-priority.py` (control: the disk is kept).
