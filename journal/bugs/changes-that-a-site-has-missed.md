# Changes that a site has missed

A tester found two faults in how a site catches up with several changes of the network at once. Both showed on real processes.

**Leave to park covered later changes.** The settings keep only the last version that allowed parking. A site whose ledger was older dropped its guard for everything, so a removal that came after an unrelated `--allow-parking` stranded a viewer.
Stepping the site through the allowed version would be exact, but would park viewers for a moment if a later version had undone it. The site now judges later changes as if it had carried that version out, and is sent it for the purpose.
If that version is no longer kept, the leave is void: the site puts the change off, and its alarm asks the operator again. The test is in `PutOffChangeTest`.

**A lost version was taken for the backup's.** A version that is not kept has the catalog of the next one that is. After a restore, the next one is the backup's catalog under a new number, so a removed channel came back as a holdover. The first fix covered only the newest lost version.
Now every version since the backup counts as lost, unless the agent still has that very catalog. The backup's version is not stored, and is worked out from the kept ones. After two restores with no change between them that guess is too low, and a site that is still on the first restore's version puts nothing off.
