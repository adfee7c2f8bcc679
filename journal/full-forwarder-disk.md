# A forwarder's full or old disk

A forwarder whose disk filled stopped, and every site that it hosted went dark. Its disk only lets pictures outlive a restart while no
agent can help; each record is on two controllers' disks before the forwarder sees it.

| Option | Verdict |
|---|---|
| Stop, as before | Dark sites, for a fault that endangers no promise |
| Keep the last saved table, and refuse installs | Pictures stay, but cuts and channel changes stop, so the budget is broken |
| Reserve space beforehand | Does nothing for a failing disk, or a file system that copies on write |
| Go on from memory, and save everything when there is room | Chosen. A restart meanwhile is one with an old disk, which agents mend |

The log that failed is abandoned and never deletes a file, since a compaction under way did not finish. The one that replaces it has
a gap, so each site's first entry in it is its whole table. That rule already existed for a site's very first entry, and now covers both.

## An old disk

A forwarder cannot tell that its disk is old, so it delivers the old table until an agent connects. Delivering nothing until then was
considered and dropped: it would darken the usual restart, with a good disk, for as long as it protects the rare one.

With a running agent, the release already mended the table on connecting. The long cases had no agent up, or a restarted one whose
mend took the old table for what viewers should keep. Standby agents answer the first, and the planner's rule that an unmeasured
viewer never goes above its committed tier answers the second. `SpoiledForwarderTest` failed on the old planner, with an old and with
an empty disk, whenever the agent restarted too.
