# What a successor knows of a viewer

Three testers, all models, found separately that one crash undid a ticket's renewal, and a fourth and fifth find had the same shape: the old owner knew something that the new one did not.
So we listed every fact that an owner holds about a viewer, and asked of each how a standby gets it, how a restarted agent gets it, and what happens without it.

The rule that came of it is that **an inherited fact may be used to reach a viewer, but never to overrule the ledger.** A wrong address costs a datagram. A wrong priority parks somebody.

| Fact | A standby | A restarted agent | Without it |
|---|---|---|---|
| Tier, number, priority, last admission | The table | The table | It does not serve. |
| The ticket's secret | Briefs and check-ins, whichever came last | None | It asks for a Hello when the viewer next writes. |
| The ticket's priority | Only from the viewer, once it is the owner | The same | The ledger's stands. |
| That priority, under an override | The table, [since the note misled](bugs/old-disk-revives-old-ticket-priority.md) | The table | The inherited ticket's, or else the ledger's. |
| The ticket's `port` | With the secret | The table, until a Hello | Its neighbours on the port are raised into its room. |
| The address | Check-ins and briefs, both kept | None | The viewer is stranded, and does not expire. |
| Where it is stranded | Briefs | The note | The ledger's former address. |
| How long it has been silent | None, [any more](bugs/heard-viewer-expires-after-restart.md) | None | The count starts again, so expiry is late. |
| Hold-downs, and how much of its claim is used | Briefs | None | It may be raised early, on a fresh measurement. The manual states this limit. |
| Measurements and its clock | None | None | It is unmeasured. |
| Answers to its requests | The ledger has the last admission | The same | `AGENT_CHANGED`. |
| A stray number from a lost fallback | From its next message | The same | |

The bugs have their own entries: [tickets](bugs/takeover-undoes-renewal.md), [addresses](bugs/takeover-calls-old-address.md), [the socket](bugs/dual-stack-standby-loses-viewer.md),
[stranded viewers](bugs/stranded-viewer-expires.md), [sleepers](bugs/sleeper-never-finds-moved-agent.md), [planned moves](bugs/moved-site-forgets-hold-downs.md) and [the note](bugs/cleared-override-stays.md).

We first took the port to matter only with measurements. But a silent screen still loads its line: after the restart of an only agent, a port of 10 Mbit/s was given 12.
The port is now in the ledger, with the ticket's term. The note lost, because it holds only some 3,000 ports, is written whole at each change, and is not saved in one step with a join.
A snapshot carries at most 1 MiB of ports, so that the largest opening still fits a log entry. The others are recorded again when their viewers speak.

Every new field is one that 0.4.0 ignores, and whose absence means what 0.4.0 did.
