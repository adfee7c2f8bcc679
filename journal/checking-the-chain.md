# Checking the chain

**Problem.** Once [the site writes its records](the-site-writes-its-records.md), the checker of 0.5.0 would pass runs that it had hardly judged. It knew a cut by its fallback's number, and an owner's cut now has none.
It skipped snapshots, and every takeover is now one. It took a version's leap for several records, and a void is one. Its counts were by promise, so a rule could fall silent behind a busy neighbour.

## Each rule and its successor

| Where the controllers plan | Where sites plan |
|---|---|
| A fallback only lowers, has a real cause, keeps the lease, and is saved before it is told. | `FallbackRule` judges a standby's fallback and an early cut with the same code. |
| A fallback passes nobody over, with each ceiling at the tier held. | The same, for a commit of the kind `CUT`. A cut that is not early is judged as any record, with measured ceilings. |
| A fallback is in the ledger after 5 s of service. | A standby's must be ended by an opening in that time. An early cut must have a receipt (`StorageRule`). |
| A fallback is never delivered unsaved, so no full disk excuses its loss. | No full disk excuses the loss of a cut that a viewer heard before it was stored (`TableLoss`). |
| A fallback may be lost with the table and all agents. | So may an early cut, but only if a fault also kept it from the controllers. |
| Records reach the site only once committed, by construction. | Each step but an early cut needs a receipt before the forwarder takes it. |
| The forwarder takes only the next version. | A record's parent is the one delivered before it. Padding is empty, and no viewer hears a void number (`VoidRule`). |
| A mend is judged from what the viewer holds, and ends no wait. | So is an opening. Its ceilings are the tiers held, whatever was reported. |
| A mend raises nobody without a fresh report. | An opening raises nobody at all, except from the slate (`OpeningRule`). |
| A mend within a minute of any local fault may deliver an expired lowering. | Only an opening may, and only if the forwarder has been away since the last record. |
| Held records are judged as planned, though a mend replaces them. | Stored steps that an opening carries out are judged as planned. Voided ones have no effect, and are not judged. |
| A mend may withdraw an undelivered admission, guess after a snapshot, or be overtaken. | No such allowances. An opening from a whole table may not admit one viewer and park another. |
| An answer is numbered above its fallback. | An opening numbers everyone above all that was used. |
| Controllers put declarations into records. | A `pending` one binds all that is planned after its answer. No load rises past a reading of a second ago, and an ended cut is lifted in 5 s (`DeclaredRule`). |
| `RecordWatch`: one version, one record; no leader learns a ledger from a site. | `ChainWatch`: one step for a version, one owner for an epoch, one set of declarations for a revision. No grant lacks what was acknowledged, and no receipt says `HISTORY_LOST` or `UNFIT_STEP`. |
| A late record is dated by its own time of day (`57c70cbe`, `bd0dc547`). | Taken back. It is dated by the faults, plus half the scenario's round trip, since it now travels both ways. |

The old path's side of this table [has since been deleted](checking-one-path.md).

## How to judge an opening after a forwarder's restart

Such an opening may carry out steps that were stored and never seen. I weighed three ways, and built the last.

- **Skip it,** as snapshots were. That leaves the hardest case unjudged.
- **Bound the hidden steps** by the requests, budgets and claims of that time. With two open requests the bound excuses nearly anything.
- **Record the grants.** The simulation reads them off the wire, and the checker replays their tails before the opening. This takes the product's word for what was stored, but each such step is then judged itself.

A run on real processes has TLS, and shows neither grants nor receipts. There such an opening is judged only for raises, numbers and members, and storage only by the final ledger.
The independent check covers storage there, since it reads each site's base and unconfirmed moves all through its run.

Three holes remain. An opening that is installed before the watcher has dialled again is seen only as a net effect. One that ends a gap may lower anyone if a cut that has since ended could have been saved unseen. And a receipt is the controllers' word, not their disks'.

## A check that judges nothing

Cases are now counted for each check. A run must meet the few that any run can, and a campaign of 100 seeds those that `MixAims` gives its mix. That showed at once:

- In 2 of 400 seeds no admission was judged, since all fell in the watcher's first 50 ms. A first table without viewers now hides nothing.
- `RequestOrders` had no case in 700 seeds of the old path or 800 of the new. It needs several requests in one record while viewers wait. It stays as a guard, with the check of a budget that comes back from an unspoiled disk.
- The check of a refill counted only the moves that it suspected, which were none.

## What was found

About 9,600 seeds were played on the new path, on four builds while it was being written. They were 3,800 of the default mix, 2,500 of `fallback`, and 60 to 560 of each other, but only 4 of `long`.
Six of the first 30 of `restore` failed, before sites handed their declarations back, and none of the next 500. The last 3,100 seeds had two findings, both the lost raise below.

- **The checker's own faults.** `ChainWatch` held restored controllers to an owner from before the loss, and took their request to report for a lost write. The check that a cut-off table stands still reported an early cut at a site that heard a newly added controller; such a cut is now left to the lease's check, as a fallback always was.
- **A raise is lost** if the owner dies and the forwarder returns on an old disk before the standby has heard of it (`fallback` 100454 and `renewals` 100132, with the faults 1 and 5 ms after the raise). `LostRaiseTest` shows it on both paths.
- **A cut waits for three syncs** of a slow forwarder, where 0.5.0 waited for two, since the owner first waits for its earlier installs. With syncs of 1 s, one took 3.3 s. `SlowSyncTest` expects that failure.
- **An operator's cut waits for its commit.** With the controllers' syncs at 200 and 500 ms it took up to 306 and 1,015 ms, where the old path takes under half a sync. That is the design's choice, and the test now says so.

I expected cuts that are not early to fail, since they only lower, and a record owes a measured viewer a ride on a higher group. No seed has shown it, so the strict rule stands.

## Do the seeds bite?

I took conditions out of `core.chain`, one at a time, and played up to 80 seeds of `fallback`. Only three were tried to the end.

| Taken out | Result |
|---|---|
| Waiting for the receipt | Caught by the first seed |
| Numbering everyone anew | Caught by the first seed |
| The check of the load before an install | Missed |

The miss was a hole in the old checker too: a reading bound only a site that had been free of faults for 5 s. `DeclaredRule` now forbids a rise past a reading of a second ago. A story shows that, but the seeds were not played against that fault again.
`PlantedChainBugTest` plants ten more faults by rewriting messages, and the older planted faults now run on both paths.
