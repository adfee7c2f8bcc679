# `config apply` parked viewers at sites that its preview had not looked at

**Found by** the project's own records. The `upkeep` tester, a model, reproduced it.

**How it showed.** With 600 sites, the preview of a channel's removal replanned 161 and found nobody on that channel. The command went ahead without `--allow-parking`, and parked a viewer at another site.

**Cause.** A preview stopped after 100 ms and scaled its totals up. That is fair for a sum, but the command used it to decide that a count was zero.

**Fix.** The sampling is deleted, with the scaling and the second way to judge "above normal" for sites outside the sample. `--every-site` is still accepted. Commands always send `every_site`, so that a controller of 0.4.0 does not sample either.

I considered keeping the sample for moves, with a cheap test for parking at every site. Such a test needs each site's viewers, and [fetching them](../api.md#previews) was most of the time. It would also have been a second statement of when the planner parks. I did not build it.

**Test.** `LargeFleetPreviewTest`.

**Cost.** The earlier measurement of a whole fleet, 3,000 sites of 80 viewers, was 2.7 s in place of 0.1 s. Two million viewers were not measured; a command waits up to 120 s. A preview now fails if any site concerned has no leader.

**Left.** A viewer who turns to a removed channel between the preview and the change is parked unasked. The settings and the sites' ledgers are separate logs, so no check at the time of the change can close that window; it only moves it. Closing it takes a channel that is shut to joins at every site before it is removed, which is a new feature, and a cut-off site would hold up every such change. Rolling back by itself would not spare the viewer its slate either. Had the change come first, that viewer would have been refused the channel.

A last look, on reading, built nothing either. A second preview inside `PUT /v1/config` would make the script pass, since its viewer turns between the two calls. But the command already makes those calls back to back, so the window would be about as long as it is now: a preview's run, and the change's way to the shards. It would also refuse programs that follow the API of 0.4.0, where that call parks without `allow_parking`. Letting each ledger keep a removed channel until its last viewer leaves would close the window, but sites would then differ from the network in force for an unbounded time, which backups, hand-backs and a reused channel number would all have to allow for.

**How it ended.** In 0.6.0 [each site puts off what would park a viewer](../changes-that-park.md).
