# After a loss, wait for the sites and take the newest catalog whole

## The problem

Release 0.5.0 let an operator apply a network while sites had yet to report after a restore. The lost cluster's catalog and the operator's were then two branches, which it [joined item by item](joining-catalogs.md).
The join needed dates for every channel, gaps in the versions, rules for clashes, up to four catalogs at each agent, and a second network in the settings so that the apply could be undone.

Four expected failures of `OffersTest` and one of `LostHistoryTest` stood against it, and none had a fix that held.

- An undone apply counted again after a second restore, and the sites' later uplinks and tiers were lost.
- A site that the undone apply had added stayed out.
- The undo could give more than its preview had shown, and park a viewer. Making a version for each such change broke the bare `config rollback`, and was taken back in `86ed795f`.
- Two came only from mixing with 0.4.0, or going back to it.

An earlier join that yielded to the late site had [removed a watched channel](bugs/late-site-removes-a-watched-channel.md).

## The decision

There is no second branch unless the operator asks for one. `PUT /v1/config` is refused while any site is in doubt, so the network that is edited already has all that the sites held.
With `give_up_unreported` it goes ahead, and is then simply the newest version. In both cases one comparison of version numbers decides, at the controllers, in the agent and on the forwarder's disk.

`CatalogMerge`, `GrowingCatalog`, `DatedCatalog`, `CatalogVersions`, `UnruledNetworks`, `UnruledHandBack` and the history's second seal are gone. The product's code is about 640 lines shorter.
So is the acceptance of a catalog that does not name its cluster, which only agents of 0.4.0 sent. What reads that release's backups stays: the founding key, and the dating of its sites' entries.

## Options that lost

These lost on reading.

| Option | Why it lost |
|---|---|
| Keep the join, and save the undone versions too | It is a third kind of history, for a case that takes two restores. |
| Wait for just one site, since any has the catalog | That one may have been cut off before the last change. Each site also holds its own uplink. |
| Let `--allow-parking` give the sites up | Scripts pass it by habit, and would lose confirmed changes without a word. |
| Let the lost catalog win over the operator's | It undoes a confirmed apply at a moment that nobody chose. |

## Costs

- A site that is down, or has never had an agent, holds up the first change after a loss until the operator gives it up. Once is enough.
- Giving up loses a channel that only the unreported sites knew, and parks its viewers there.
- A cluster that was upgraded from 0.5.0 between an apply after a loss and the sites' reports counts as having given them up.

## Tests

`RestoredClusterTest` demands the refusal, and fails without it. `OffersTest` hands catalogs back in both orders, across a second restore, and after the sites were given up. `JoinedNetworkTest` still plays 500 random histories, without the undo.
The simulated operator of the `restore` mix now waits as the API makes it, and the channel and device that were added after the backup must still come back. `CatalogMergeTest` and the cases about joins and undoing went with their code.
