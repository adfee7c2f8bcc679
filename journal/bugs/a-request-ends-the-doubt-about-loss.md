# A request blames a viewer for loss that is in doubt

**Found by** the model tester `record4`, as a lead. A unit test shows the wrong link state. Nobody has shown the move on a real cluster.

**How it shows.** A viewer's last move down for its link was for loss, however long ago. It asks for the channel that it has while its loss is in doubt, as when the uplink is overfull. The request's state carries that loss as its own, so the planner may lower it.

**Cause.** `LinkFilter.stateForRequest` calls `endDoubt`, since a request must be placed at once.

**Open.** No fix was built, for lack of time to have it tested. By reading, it is not enough to keep the doubt for the same channel: a paced viewer whose overflow is in doubt would then be offered a trial, which a survey forbids.

**Test.** `UpstreamLossTest.askingForItsOwnChannelBlamesNobodyForLossInDoubt` is expected to fail.

**How it ended.** [Measuring upstream loss](../measured-upstream-loss.md) fixed it, since a request now looks loss up just as a survey does. The test is `UpstreamLossTest.askingForItsOwnChannelBlamesAViewerOnlyForItsOwnLoss`.
