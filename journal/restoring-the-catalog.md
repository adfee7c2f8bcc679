# Channels that changed after the backup

A restore adopted each site's ledger under the backup's configuration. Viewers of a newer channel were parked, and the alarm blamed the budget.
The same fault moved viewers back to a tier's old address, where no encoder sends any more. The losing options lost on reading.

| Option | Verdict |
|---|---|
| Let the planner leave unknown channels alone | Lost. A cut could not rank those viewers, nobody could join them, and old addresses would still come back. |
| Rebuild channels from the ledgers | Lost. A ledger has rates and addresses, but no codec, picture or unwatched tier. |
| Give `restore` the network file | Lost as the cure. It is right only if the operator remembers it. |
| Keep the catalog on the forwarders' disks | Not done. It would also cover the restart of every agent, but a catalog can be 3 MiB and a site's note only 64 KiB. |
| **Agents hand back the last catalog that they were sent** | Chosen. One agent in the fleet is enough. |

The catalog is sealed under the master keys. Otherwise one site's certificate could rewrite the whole fleet's channels after a restore. The cluster takes it only until an operator
changes the configuration, records it in the audit trail, and keeps the backup's for a rollback.

A ledger that was planned under a later catalog is not adopted before that catalog is committed, or its viewers would be parked for a moment. If no agent offers
one within 5 s, the ledger is adopted anyway, since a site that waits takes no joins and no cuts. `RestoreIT` checks that no viewer even gets a new assignment number.

If every agent has restarted as well, or runs 0.3.0, those viewers are still parked until the network file is applied again. `viewers_parked` then names the
configuration. The list of sites always goes back to the backup's, since agents are not sent it.
