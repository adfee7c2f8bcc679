# The catalog and the settings travel as differences

## The problem

A model that tested 0.7.0 under load found that the commands of an incident held up the cuts that come with them.

| What the operator did | What it cost in 0.7.0 |
|---|---|
| Disabled one tier, with 375 sites and their standbys | 190 MB, since each controller sent the whole catalog down each link, ahead of receipts and budgets. The slowest budget took 1.2 s. |
| The same, with 4,000 channels and a site behind 10 Mbit/s | 5.8 MB. Four of five budgets were `pending`, and joins took up to 6.5 s. |
| The same, while that site's link sank | A cut of 2.6 s, where it should take 4 ms. An early cut needed the table to be under the newest catalog, and that record waited behind the other five copies. |
| Set one viewer's priority, with 3,000 sites | Each controller wrote 5.4 MB: the offer, the log, the file `directory` and the peers' fetches each had all the settings, with nine versions of the network. |

## One kind of difference

| Option | Verdict |
|---|---|
| Typed edits, such as "disable this tier" or "add this override" | The settings have some 25 fields and a dozen writers, and one field is the API's own bytes. Each new field would need its edit, and a forgotten one would be lost in silence. Not built. |
| A difference of protobuf fields, by reflection | It is general, but lists need keys or alignment, and the audit trail would still go whole. Not built. |
| **Stretches of the old bytes, with new bytes between them** (`Document`, `CopyScript`) | It knows nothing of the contents, and serves the catalog, the log, the file and the fetch alike. |

We looked for a library. The Java ports of VCDIFF and xdelta that we know of have not been kept up, and `java-diff-utils` compares lists of objects. The encoder is 60 lines: a table of the base's 32-byte blocks, and a greedy scan.
The script is deflated, so a difference from nothing is the compressed whole, and needs no second format.

**Versions cannot name a base.** A cluster that has lost history unawares uses numbers again, and a restore renumbers the same contents. So a difference bears 128 bits of the SHA-256 of both its ends, and the reader checks both.

## The catalog

| Option | Verdict |
|---|---|
| Each controller pushes a difference from what it last sent on that link | No extra round trip. But a new link needs a greeting before anything can be sent, and a large change still comes three times. |
| The shard's leader pushes | A lane has sites of many shards, and a leader changes in the middle. The controllers would have to agree on who has sent what. |
| **Each controller names its catalog, and the agent asks one** (`CatalogFetcher`, `CatalogDesk`) | The agent alone knows what it has and whom it hears, and the controller keeps nothing for a link. A change reaches a site one round trip later, which no promise depends on. |

The digest leaves out the version and the sites. So an edit of a site, a restore and a new link fetch nothing, and a restarted agent starts from its forwarder's copy.
The controller makes differences from the versions that it keeps for rollback, so its own restart loses none.

Once the catalog goes behind everything else, whatever relied on the link's order needs a rule:

- **An entry** waits in the agent. It cannot be dropped, since a standby would hear it again only after 30 s.
- **A grant** is dropped, and the claim is repeated. Holding it was our first plan. But its budget is vouched for by the link's newest echo, which would have been too new by then.
- **A grant's earlier catalogs** were whole catalogs too, sent in turn. They are now named by digest, and fetched like any other. Sending them as differences from the present one lost, since the agent may never fetch that.
- **A fresh agent** learns of no replicas until it has a catalog, or it could fence a working owner and then be unable to open the site.
- **The hand-back** after a restore is decided on the notice alone, so it still goes before any claim.

An early cut is planned under its table's own catalog. A cut may so overtake a change that was made just before it, and a viewer then moves twice.
That also uncovered [an older bug](bugs/fallback-takes-a-lost-installs-number.md).

## The settings

The editor offers a difference, the keepers log it as it is, and a fetch names the settings that the asker has. An entry whose base is not the keepers' is ignored on every replica alike.
After a recovery all controllers can have other settings than the keepers under one version, and no difference would ever fit. So an offer is repeated whole after a second.

The file `directory` stays whole, and `directory-difference` leads from it to the newest. The whole is written again once the differences have cost as much, which is within twice the best choice.
A chain of differences would write less, but needs a log and its repair. Release 0.7.0 would read a logged difference as empty settings, so the file has a format that it refuses.

Moving overrides into their sites' shards was not tried, since every controller must know a revoked viewer.

## What it gained

These are single runs of the same scripts on six cores of a shared machine, with data in memory. The figures of 0.7.0 are the tester's, from another day.

| | 0.7.0 | Now |
|---|---|---|
| 375 sites: MB for a change; the slowest budget after each of three, in ms | 190; 1,242, 1,241, 1,216 | 2 to 3; 334, 171, 197 |
| 4,000 channels on 10 Mbit/s: MB for a change; five budgets, in ms | 5.8; four `pending` | 0.1 with all other traffic; 54 to 155 |
| The same: the slowest of a link's cuts, in ms | 2,574 | 75; with cheap lineups, 18 |
| Five overrides a second: kB that a controller wrote for each; its one core's use; the calls' median and slowest, in ms | 5,400; 0.9; 342, 1,662 | 6; 0.7; 170, 284 |

The host stole under 1% of all cores in those runs, and at most 1.5% in the one with 18 ms.
A worse run had every node on three cores, and a profiler. There an override wrote 48 kB, and the slowest call took 8.9 s.

## A site's own lineup

A disabled tier, or a charge that a bridge has measured, gives a site its own variant of the lineup. Making one compiled every ladder again, on the lane, and a cache of 256 thrashed beyond that many sites.
The tester proposed that each site keep its variant. That would keep 128 kB of planning tables for each site in every reader. A variant now shares every ladder that its tiers do not name, so a miss is cheap.
At 400 short sites with their own charges, the history took 0.01 to 0.08 cores, where the tester saw 0.32 to 0.47. The history also moved to its own process between those runs.

## What is left

- **An override still costs CPU by the size of all the settings.** Each controller takes about five digests of 1.3 MB, which were 72% of that profile. One takes 0.9 ms once it is fully compiled, and 9 ms under the quick compiler alone. Two of the five serve a fetch that a keeper does not need, since its log is about to bring the same.
- **An agent still sends its forwarder the whole catalog**, in turn, since a forwarder of 0.7.0 must go on reading it. That link is local.
- **A new link to a controller is still dear**, but for [other reasons](a-herd-of-handshakes.md) than the catalog.
