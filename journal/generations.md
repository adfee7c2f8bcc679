# One design for restore and recovery

## The problem

Testers found thirteen bugs in `restore` and `cluster recover`, and the project's records listed five more. Most had one cause: each path guessed from version numbers which
history was newer. A restore was safe only because its ledgers had no owner, and it added 10,000 to two counters. A recovery did neither. Three separate mechanisms brought back
the catalog, revoked tokens and revoked certificates, each under its own condition, and nothing brought back uplinks, sites, overrides or retired keys.

## The design

There are three parts.

**Stamps name a history.** Every record bears the time at which its leader took the site up. A leader uses no version twice, so a version and a stamp name one record, as a Raft
index and term do. A term would not do, since a restored cluster uses terms again. The agent sends its newest stamp in every message, and each replica keeps the last 64 stamps with their
first versions (`Lineage`). This needs no knowledge that anything was lost, so it also catches two old disks, and a survivor that was an isolated leader.

**A generation makes every site unknown.** It is a number in the settings, taken from the clock. Each site's row says in which generation it is awaited, and each ledger in which it has
reported. Until then the site is sent nothing, goes to no agent that has not read its table, and only declarations are committed for it. Stamps alone could not do this: a new agent whose
forwarder is down has no stamp to show, and an operator must be told that the site's state is unknown.

**Sites keep a sealed copy of their own settings,** in the note on their forwarder's disk: the site's entry in the network, its overrides, and the numbers of live and retired ticket keys. Each part has a
version of its own, or only grows, so `HandBack` can take copies again and in any order. One class, `LostSettings`, commits these, the catalog and revoked certificates. A copy that is newer than the controllers' own settings
begins a generation by itself.

Catalogs are [joined item by item](joining-catalogs.md).

## Options that lost

These lost on reading, and were not built.

| Option | Why it lost |
|---|---|
| A hash chain over the records | A node of 0.4.0 passes records on but drops the hash from its snapshots, and the controllers would have to keep a hash for every version. A stamp changes only with the leader. |
| A mark in each recovered shard's log, as the tester proposed | It needs a new kind of entry, and a leader that knows that it was elected by a recovery. A number in the settings serves all shards, and restores too. |
| Give every agent the whole settings, encrypted | It is by far the simplest, and would bring back new tokens and master keys too. But any old backup and one site's certificate would then yield today's master keys, so rotating them would be worthless. |
| Seal under a secret that never changes | No backup of 0.4.0 has one. Sealing under retired master keys as well needs nothing new in the backup. A retired key is believed only while the cluster is taking things back. |
| Always adopt the site's ledger in a new generation | The survivor may be ahead of the site. Its own ledger is kept when it has the site's last record. |
| Make a ledger's version leap at every adoption | The site would get a snapshot, which needs a mend. Stamps make a reused version harmless between nodes. It leaps only [where the site may have lost records too](bugs/restored-site-numbers-from-one-again.md). |
| Flag the declarations that were made for an unreported site | The flag would go into a backup, and be wrong at the next restore. `AdoptedBudget` compares the times at which declarations were made. That relied on the clock, and [the generation's number now serves as the flag](bugs/clock-decides-cut-after-restore.md). |

## What went wrong on the way

- Generations were first numbered in seconds. The wider simulation restored one backup twice within a second or two, and in 6 of 200 seeds the second cluster reused the number that the first had given to a handed-back catalog.
  They are now milliseconds. Ticket keys have only 32 bits, so they still go by seconds.
- At first only the controller that took the `recover` call knew that a generation was due. It now [leaves a mark on every disk](bugs/recovery-forgets-its-generation.md), and all refuse changes of the settings until the generation is committed.
- An offer from an agent other than the owner first needed a higher epoch than ours. `DeclarationTest` showed that the same epoch must do.
- After a second restore every ledger waited 5 s for a catalog, since its version was the first restore's new number for the very catalog that the cluster had. Seed 100002 found a cut that was late for it. An agent now says whether it keeps a catalog, and only the ledger of one that does not waits.
- Two of the 200 seeds blamed the product for lost overrides. The simulated operator had skipped its change because one site had handed it back.

## The wider simulation

The `restore` mix used to restore a backup of that very moment. Three seeds in four now change the network, an uplink, ticket keys and overrides on both sides of an earlier backup, and again after the loss.
Half of those with three controllers recover from a third copy in place of a restore. Sites return late, declarations take their versions meanwhile, and some backups are restored twice.
The operator repeats only the budgets that were never `in_force`. All else must come back by itself, and no number of a configuration or a key may be used twice.

## Costs

- A record grows by 8 bytes, and so does every message from a site. A site's note grows by about 100 bytes, and by 34 for each ticket key, live or retired.
- After a recovery every site sends its ledger, even in shards that lost nothing, and takes no request until it has. A site whose forwarder is down waits for it.
- A change to any site's entry sends every site its keys again. An owner also claims again whenever a link to a controller opens.
- After a restore or a recovery, versions of the configuration have eleven digits.

## Two small things beside it

Both were a tester's leads. A backup now leaves out controllers that were declared gone, for which the restored cluster would have waited. `cluster recover` repeats its word every 5 s while copies are still lost, since a controller may miss it.
