# A change of the network after a restore lost later channels, sites and devices

**Found by** the model tester `tester-restore-fixes`, in five scripts. It was not run on 0.4.0.

**How it showed.** A network was applied after a restore, before a site had reported. What that site would have handed back was then lost, and its viewers were parked.

| Script | Cause | Test |
|---|---|---|
| `late-forwarder-loses-channel` | The agent heard a controller first, and dropped the forwarder's catalog as older. | `KeptCatalogTest.theForwardersCatalogIsOfferedThoughTheControllersWereHeardFirst`, `CatalogKeeperTest` |
| `retired-key-voids-later-channel`, `added-site-stays-lost-after-apply` | `Seals` believed retired keys only until the first apply. | `OffersTest.aChannelAndASiteComeBackUnderARetiredKeyThoughAnOperatorHasAppliedANetwork` |
| `second-loss-drops-channel` | A new generation forgot which versions were still missing. | `OffersTest.aChannelComesBackAfterAChangeOfTheNetworkAndASecondLoss` |
| `apply-after-restore-parks-later-device` | `LostChannels` knew no devices. | `OffersTest.aDeviceThatAnOperatorCouldNotSeeComesBack` |

**Fix.** [One design](../joining-catalogs.md), in which an apply ends nothing. All five scripts then passed on real processes.

**The test that was seen to fail** before the fix is `RestoreTest.aNetworkThatIsAppliedWhileTheForwardersAreDownLosesNothingThatItsOperatorCouldNotSee`, with one loss and with two.

The tester also saw a channel missing once after a recovery. That was not traced.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). An apply now waits for the sites, so its operator sees every channel.
