# An old forwarder's disk gives a viewer the priority of a ticket that it has given up, and a critical viewer is parked for a standard one

**Found by** the tester `witness`, a model, as witness-1. The list is its report.

- **Harm:** wrong answer; a committed priority is overwritten in the controllers' log.
- **Promise:** promise 4; rules.md, "A node that comes back with an old or empty disk catches up before it votes or answers"; security.md, the newest ticket governs.
- **Takes:** the site's forwarder and its agents restart, the forwarder on an old disk (one machine restored from a snapshot). When the disk was copied, the viewer had an override. It has since got a ticket of another priority, and the override was cleared (`in_force`). The viewer is silent at the restart. One that reports under a valid ticket is put right in time (`--talking`), but not one that watches on under an expired ticket (`--talking --expired`).
- **Seen:** the opening has V as `critical`. 0.1 s later the agent itself commits it as `basic`. The next cut parks V, and a `standard` viewer watches on. The other direction would promote a viewer.
- **Cause:** `AgentSite.onNote` takes any note while the keyring is empty, and nothing drops its facts when the opening then comes from the log. `PriorityKeeper.mayOverruleLedger` and `Entitlement.of` let `MemberFacts.ticketPriorityOf` overrule the ledger, though the note does not say which ticket it is about.
- **Script:** `old-disk-revives-old-ticket-priority.py` (control: the disk is kept).

**Fix.** The ticket's own priority is now part of its `TicketTerm`, and so of the ledger. It changes in one step with the ticket that it is about, and every copy of the ledger has it. That also ends [the cleared override that stayed](cleared-override-stays-after-empty-disk.md).
No agent adds a priority to the note any more. One that an earlier release left there counts only for a member whose term has none, and is dropped once a renewal has recorded it. An opening takes the priority from the log if a forwarder of 0.6.0 has dropped it.

**What lost.** Recording the priority only under an override costs nothing for other viewers. But a term without one could then be either new or released, and an old note could again overrule it.

**Cost.** A request takes 2 bytes more in the log, and a snapshot 1 byte more for each viewer. A snapshot's room for ports has shrunk by as much, to 924 KiB. A ledger's memory is the same. After going back to an earlier release, an overridden viewer's own priority is unknown until it shows its ticket.

**Tests.** `PriorityChangeTest.anOldDiskDoesNotBringBackThePriorityOfAnEarlierTicket` was seen to fail without the fix. `KeyringTest.aNotedPriorityCountsOnlyUntilTheLedgerHasOne` and `OpeningTest.aTermsPrioritySurvivesAForwarderThatDropsIt` cover the upgrade.
