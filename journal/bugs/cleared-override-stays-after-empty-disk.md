# Clearing an override is answered `in_force`, but a basic viewer stays critical

**Found by** the tester `witness`, a model, as witness-6. The list is its report.

- **Harm:** wrong answer. A `premium` viewer is parked for it.
- **Promise:** security.md, an override counts until cleared (X7); api.proto, IN_FORCE "has applied any priority that it gives"; promise 4.
- **Takes:** the forwarder and the agents restart, on an empty disk, while an override stands. The viewer watches on under an expired ticket, and reports all along. A silent viewer shows it too (`--silent`).
- **Cause:** as witness-1. What an overridden viewer's ticket gives it is kept only in the forwarder's note. Without that, `Entitlement.of` takes the ledger's rank, which is the override's. Keeping it in the ledger's `TicketTerm` should end both.
- **Script:** `cleared-override-stays-after-empty-disk.py` (control: the disk is kept).

**Fix.** The ledger keeps [the ticket's own priority](old-disk-revives-old-ticket-priority.md).

**Test.** `PriorityChangeTest.soDoesOneWhoseSiteHasLostItsDisk`, which was seen to fail without the fix.
