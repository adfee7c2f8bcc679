# The agent's tests on the chain

**Problem.** The agent's side of [the chain](../docs/internals/chain.md) passed simulated seeds, but had no tests of its own and no second reader.
The agent's 590 tests held what 0.5.0 had learned, and about 150 of them failed at a site that plans. Most did so because they wrote the controllers' records by hand.

## Running each test on both paths

A class marked `@OnBothPaths` runs twice, as a JUnit class template, and its rigs take the path from there. Maven and `tools/lanes` needed no change.
Two other ways were rejected unbuilt. A second Surefire execution would have needed its like in `tools/lanes`, and a parameterized class would have changed some forty constructors.

Tests now cause moves as the world does: `declare`, `setCapacity`, `narrowLine` or `raiseGoals`. The rig's catalog makes 2,500 kbit/s a television's goal on every channel, so the expected rates stayed.
With that catalog alone, 86 of 852 runs still failed, nearly all for their scripts, and none for a fault of the new path alone. The faults below came from reading the code beside the old, and writing a test for each difference.

Wrong guesses:

- An unmeasured join was taken to start on the lowest tier, so the players got a first report and the web tests a shorter ladder. It starts at its goal, and both were taken out again.
- Some tests passed at once only because a scripted record went unheard. `KeepingControllers.commit` now throws.
- 4,000 channel changes on a full disk did not use up the forwarder's reserve. The tests of unsaved cuts mark the forwarder's frames instead.

Four kinds of assertion changed their form. An opening raises the epoch, renumbers everyone and counts requests from 0, so tests ask who was granted the site, which rates were held, and how many records settled requests.
A real planner also ends the overload or the loss that a test wants to look at, so those tests first keep the site from storing anything.

**To delete the old path,** remove `OnBothPaths`, `BothPaths`, the marks, and the classes in the table's first column. Then fold `ScriptedControllers` into `KeepingControllers`.

## The old mechanism's tests and their successors

| Old | The wrong answer | Successor |
|---|---|---|
| `InstallGateTest` | A move is delivered after it expired, above the link, at a cut-off site, or on a predecessor's clock. | `LateRecordsTest`; gaps are in core's `VoidingTest` |
| `gate.SlowPathTest` | On a slow path nobody is raised or admitted. | `LateRecordsTest` |
| `HeldCutsTest` | A cut that has ended is delivered. | `OwnCutsTest`, core's `CuttingTest` |
| `fallback.PassedCutsTest` | A site acts on a cut that was never committed. | Core's `CuttingTest`; only committed revisions are sent |
| `MendedFallbackTest` | A cut is undone, a join that it overtook is admitted, a disk's reading cuts, or a standby never cuts again. | `OwnCutsTest` |
| `JoinBeforeACutTest` | A join's answer and its effect differ. | `OwnCutsTest`; the join is now judged again |
| `BusyControllersTest`, `site.MendCopiesTest` | Repeats pile up at a controller that is behind. | `RepeatedAppendsTest` |
| `FollowedLedgerTest` | Restored controllers lack the site's ledger, or a foreign catalog blocks a cut. | `ReopeningTest`, `OwnCutsTest` |
| `gate.TableWitnessTest` | An old table is taken for the newest. | Core's `OpeningTest`, and `StaleStandbyTest` on both paths |

One successor is weaker, by design. If the owner dies between the storing and the delivery of a move down for a viewer's line, 0.5.0's standby delivers it within 200 ms.
On the chain it vanishes, and is made again once the new owner has measured the viewer, within 4 s. A cut on its way is still heard within 200 ms.

`RequestStormTest`, `site.PlanningTurnsTest` and `SiteCatalogTest` have no predecessors. Fairness between a lane's sites is tested on `PlanningTurns` alone, since the rig has one site and its tasks take no time.

## Faults found

| Fault | Fix |
|---|---|
| An opening's new numbers counted as missed moves, which are exempt from the pace of Hellos. A restarted agent called 1,000 of 1,000 viewers at once, where 0.5.0 calls 301. | The exemption is for a viewer whose report names a number below that of its last move. |
| A restarted agent without a quorum told a viewer of its predecessor's cut after 1,630 ms, where 0.5.0 takes 630. An early cut looks like any other record in a table. | The same. |
| A stored cut was delivered on a receipt that had waited through a silence, though the news of its end was just behind. The gate had a rule for this. | A stored cut waits out the 250 ms after a silence. Joins do not. |
| The summary stopped naming an unstored cut when the forwarder's link closed, so the controllers hid it for as long as they had no quorum. | The steward carries the mark through the opening, until the base has that. |
| After a void for age, a raise was planned again from the same survey, and expired again. It took three commits. | The site is surveyed before it plans again, and it takes two. |
| For 4.5 s after its machine had slept, an agent's early cuts were rejected, since the lease was dated like a measurement. | The two deadlines are converted apart. |
| A repeat could queue behind its unread original. | The original counts as a copy. |
| A large opening was repeated faster than 10 Mbit/s, since later repeats go two ways. | The wait allows for both. |
| On both paths, a standby waited 50 ms to claim if a routine claim had left in the millisecond of its owner's failure. | It claims at once for a cause that it has not named yet. |

Twenty-two rules were then taken out, one at a time, and a test failed for each. One went unnoticed at first, the planning without measurements, because the test's newcomer had none anyway.

## Open bugs that the chain was meant to end

These have tests that pass at a site that plans:

- A stalled leader refuses no `critical` request for a `basic` one (`RequestStormTest`).
- A site that moves keeps its key holders (`MovedSiteTest`).
- A site that loses its disk and its agent gets every tier back (`ReopeningTest`).
- A request that crosses a raise keeps its tier (`LateRecordsTest`).
- The review after a cut raises nobody whom the cut has lowered (`OwnCutsTest`).

These are still open there, each as an expected failure:

- A slewed clock still hides a report's age from a record (`LateRecordsTest`). A record may be delivered until its oldest report is 4.95 s old, so no spare second absorbs that.
- An owner whose standby has stopped cannot cut between its forwarder's restart and the next quorum (`FallbackSafeguardsTest`).

The agent also still says at once that it has a cleared override, before the record that restores the priority. The findings at full peak and with starved controllers need runs at scale, and have no test here.
