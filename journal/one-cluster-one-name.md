# A cluster has a name, and nothing crosses from one to another

## The problem

`init` with the old keys was the manual's way on without a backup. But `init` cannot tell a first founding from a second, so it awaited no site, and found out by accident if a site's counters were ahead. The `founding` was a hash of the first network, so two clusters from one file passed for one.
Three patches then decided what may cross between foundings: standing orders, later catalogs after a restore, and only those that the clock had numbered. Each caused the next bug, and [four](bugs/init-awaits-no-site.md) [were](bugs/restore-after-init-ignores-the-sites.md) [open](bugs/unbuilt-site-stops-backups.md).

## The design

- **`init` always makes another cluster.** All founders' first settings must be alike, so the running cluster draws its founding and commits it. Until then it sends no catalog and calls no shard served.
- **A site belongs to the cluster whose sealed settings it keeps.** Its lane drops the links of any other, so it is cut off in the promises' sense: it keeps its assignments and refuses joins. It first says why, and the controller raises `agent_refused`. The controller checks each hello and claim too, and `Offers` takes only its own cluster's copies.
- **Without a backup there is still a restore.** `restore --network` restores settings that are older than anything a site can hold, so the usual hand-back replaces them. It takes the founding from the first genuine sealed settings. A recovery from a copy that never saw the draw does the same.

`takeOrders`, `followsALoss`, both rules for other foundings in `Offers`, that in `takeOverrides`, and the agent's wait until a new cluster has numbered past its catalog are gone. Clusters of 0.5.0 and 0.6.0 keep their hash as their name, so their backups, their sites and the way back need nothing new.

## Options that lost

These lost on reading.

| Option | Why it lost |
|---|---|
| Date the founding, and put the new cluster's rulings on top of a late site's | Until that site comes, the cluster answers as if nothing were lost. It reuses ticket keys' numbers, honours revoked tokens, and removes sites that have viewers. |
| Begin a generation at every `init` | A new user could not change the network before all sites were built. |
| Let the operator give the lost cluster's name | Nobody has it at hand after a disaster. |
| Learn the name from a catalog | Its founding is outside its seal, so one site could misname the cluster. |
| Refuse only at the controller | The agent would take the other cluster's catalog, hold a lease on its word, and answer `pending` for ever. |
| Let `--role take_over` carry a site into another cluster | That cluster would have to number past the site's versions, which is the mechanism that went. |

## Costs

- Whoever runs `init` again must empty the forwarders' folders, or restore. A refused site makes no fallback, like any that is cut off.
- A new cluster makes one more commit before its first site, and agents that came before it dial again.
- A restore without a backup goes on with the cluster of whichever site of its file reports first. If that is a trial's, the real sites are refused and keep everything, and the restore must be repeated without it.
- Two clusters that 0.5.0 or 0.6.0 made from one file and one set of keys still have one name. Nothing that they stored tells them from one cluster and its restore.

## Tests

`AnotherClusterTest` plays the mistake and its remedy on the real nodes in the simulator, also with agents that hear the controllers before their forwarder. `OffersTest` has the orders of events, and `RestoreIT` the command on real processes.
