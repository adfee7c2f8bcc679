# Changing one viewer's priority

**Problem.** A priority lived in the ticket and reached the ledger only with a request, so a change needed a re-tune, and an
old premium ticket worked until its master key was retired for everyone.

Options, weighed on paper:

| Option | Verdict |
|---|---|
| A new kind of record, with the overrides in the site's ledger | Scales with the sites, but every reader of ledgers would change, and a 0.1 follower or forwarder would drop the overrides from its snapshots. |
| An override that voids only tickets issued before it | Needs a new claim, and a subscriber system's routine renewal would silently undo what an operator ruled. |
| A standing override in the settings, sent with the site's ticket keys (chosen) | An agent can never check a ticket without the overrides, and the forwarder's note already carries both to the next agent. Backups have them. |

The agent compares the ledger with what each viewer is due, and asks for the viewer's own channel again. So no other code learns
a new way for a priority to change, and whatever is lost in a failover is simply found again. The request bears the viewer's
last request key, because a later agent tells from that key whether a retried request was admitted.

Each site has its own version of the overrides. Raising the cluster's key version would have made 3,000 forwarders sync a
note for one viewer. The agent used to take keys from any replica, whatever their version; a late follower would then have undone an
override, so a lower version now counts only from the leader (as after a restore).

The price: each change rewrites the settings, hence 20 calls a second and 100,000 overrides. That suits exceptions. Routine
changes of plan go by a new ticket, which now also counts without a re-tune.
