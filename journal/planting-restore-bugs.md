# Planting bugs in the restore and the history

Many of these tests had never been seen failing. I planted 31 faults, one at a time, and ran the test that should catch each. Thirty were caught.

| Planted | Caught by |
|---|---|
| An older withdrawal ends a later reading | `LossModelTest`, in 8 runs of 8 |
| A withdrawn reading returns | `LossModelTest`, in 6 of 8 |
| An expired cut ends a reading | `LossModelTest`, in 4 of 8 |
| Two tokens' readings are ordered by their numbers | **Missed** by `LossModelTest`, whose tokens shared one counter. A third workload, in which they count apart, has since been added, and catches it |
| Two histories' versions are compared | `UpgradedChainTest` |
| A removed site loses its budget at once | `NoParkingTest` |
| Controllers of two releases accept each other | `EarlierReleasesTest` |
| Four faults in naming a cluster | `OffersTest` |
| Six in claims, seals, outdated tables, shares and ports after a restore | `ContinuityTest`, `LostDeclarationsTest`, `OldForwardersTableTest`, `PlannedCutTest`, `StoredPortsTest` |
| Five in the history's moves, gaps and events | `KeptHistoryTest`, `RecordedEventsTest` |
| Two in dating tickets | `ClusterClockTest`, `TicketDatesTest` |
| Five in the rule for retired keys | `RetiredSealsTest`, `LostSettingsTest`, `LostDeclarationsTest` |
| One settled offer for each site | `LostSettingsTest` |
| `restore --revoke` leaves no mark | `RestoredTokensTest` |

The model plays no upgrades and removes no sites, so it was not run against those three faults.
