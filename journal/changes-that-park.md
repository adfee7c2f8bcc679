# A change of the network parks nobody without leave

## The problem

`config apply` refused to park viewers by looking at a preview, and that was the only guard. Testers, all models, showed three ways past it on the running system.

- `PUT /v1/config` ignored `allow_parking: false` and parked a viewer who had watched the removed channel all along.
- A viewer who turned to the channel between the preview and the change was parked.
- A site was removed after it had admitted a viewer, because the check read a view of the fleet that is reused for 250 ms.

The settings and the sites' ledgers are separate logs, so no check at the time of the change can close the window. [Previewing every site](bugs/sampled-preview-parks-viewer.md) had only narrowed it.
Removing a channel is also just one way to take a picture. The others are removing a device, changing codecs on either side, lowering `max_groups`, withdrawing a lowest tier at a full site, lowering the uplink or the TV share, and removing the site.

## The design

`SiteTerms.of(ledger, settings)` says what a site's next record is planned under. It is a pure function in `core`, and is asked with the very ledger that the record follows.

- It works out the least uplink on which everyone who has a picture keeps one. For each channel that is the cheapest set of at most `max_groups` tiers that serves every device.
- A channel that has no such set is kept as it was, with its viewers' devices. So are the channels that became dearer, if the sum does not fit. These earlier definitions are the *holdover*.
- The base budget and the uplink fall no lower than that sum, and follow it down as viewers leave.
- Requests are screened against the operator's catalog as well, so what is kept drains.

The holdover stands in the ledger's `Budget`, which a forwarder of 0.5.0 keeps whole without knowing the field. `Lineup.under(budget)` already gave each site its own view of the catalog, so the planner, the fallback, the link filter and `why` needed no change.
The settings hold one number, the last version that allowed parking. A ledger from before that version keeps nothing.

The API also refuses a change whose preview parks anyone, and the command's own copy of that check is gone. Without the refusal, a smaller uplink would be answered 200 and then not hold. With it, putting off is left to races.

## What the first version missed

A model tester showed three faults on real processes, before the release.

- It counted only viewers with a picture. One that a cut had parked lost its channel to a change made meanwhile, and a cut of 2 s ended a holdover for good. A parked viewer now counts if it had a tier under the ledger's lineup, and a cut no longer caps the base that is kept.
- After a restore, a catalog that a later hand-back replaced was not kept, so a site could not hold it over. It is now kept like an operator's.

The simulation then found that [a restore brought withdrawn tiers back](bugs/restore-revives-withdrawn-tiers.md).

Once sites planned their own records, the counts trailed an admission by up to 200 ms, and a site with a viewer could be removed again. The site kept its viewer, as designed. The check now also takes a copy of each site that looks empty, which waits for its owner (`SiteRemovalIT`).

## Options that lost

These lost on reading, and were not built.

| Option | Why it lost |
|---|---|
| Keep closed channels in the catalog, for all sites | It needs nothing in the ledger, but covers only removals, and nothing says when a channel may be forgotten. |
| Keep the whole earlier catalog at the site | One viewer of a removed channel would hold up a new address for every other, whose old one may be off the air. |
| Make up a ladder from the ledger's groups | It needs no earlier version, but has only the tiers that are watched. A viewer whose link shrank could not go down, and a cut would park it. |
| Let every site vote before the change commits | One cut-off site would hold up every change. |
| Plan the change, and plan again if the record parks anyone | Planning takes the measurements' list of changes and moves the holds, so a trial needs a second planner. It also cannot say which part to keep. |
| Take the sum of every device's lowest tier as the least uplink | It is too high where one tier serves two devices, so a site would stay above an uplink that the preview had accepted. |

## Costs and limits

- A change without leave now replans its sites once more, inside the call.
- The definitions come from the version under which the ledger was planned, and the settings keep eight. The refusal sees a ledger that trails, so it cannot fall that far behind with such a viewer.
- A channel that is kept keeps its old addresses, for newcomers too.
- A removed site that is draining shows nowhere in the API.
- A viewer that was parked may still resume at a lower priority's cost when a change gives it a tier again. That is the promise of priority, and it wins.

## Tests

`PutOffChangeTest` has a case for each kind, and 300 random runs of eight harmful changes in which nobody may be parked and an empty site must keep nothing. `NoParkingTest` runs three simulated controllers, with a restart.
With `SiteTerms` made to follow the settings always, every case of both fails, but for the two that expect parking.
`tools/rechecks/change-races-with-a-viewer.py` wins the race against the API's check on real processes, and then cuts the link. It passes with a forwarder of 0.5.0 too.
