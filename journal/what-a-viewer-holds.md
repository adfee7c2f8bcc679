# Showing what a viewer holds, not what is committed

Every answer about a site was read off the committed ledger. With both agents killed and a budget of 0 declared, `why`
called a viewer parked whose forwarder still delivered its picture. `WhyIT` now plays that case.

Three ways were weighed; only the last was built, and none was timed.

| Option | Why not |
|---|---|
| Read each viewer's last applied move from the story | The story keeps about four rows a viewer, so a quiet viewer's row is often gone. |
| Keep an undo entry for each move | It adds a look-up for each viewer to a cut's path, and a half-undone ledger can exceed its budget, which `Ledger` rejects. |
| **Copy the ledger's arrays before a record that may stay pending** | Chosen. `capture()` exists for snapshots, and counts, groups, cohorts and `why` all run unchanged on the copy. |

At most four copies are kept, the oldest, since the site stopped at one of the first. They are not saved: a controller
that has not heard the site since it started shows the committed ledger, and `why` says that the site is not known to have it.

A change of priority and a tier chosen by the budget both have the reason `REQUESTED`. A new reason would have changed
what the link filter, the checker and deployed clients do, so the story notes both in two spare bits above the ceiling.
An agent asks for a new priority under the viewer's last request key, which is how the story tells.

Two faults turned up only in use. The first test assumed that a viewer's link is known once it has joined; for its first
reports it is not, and `why` called a 100 Mbit/s line too slow. A screenshot taken after the demo's controller crash showed the
graph running backwards, because a replica samples the present before it has replayed the past.
