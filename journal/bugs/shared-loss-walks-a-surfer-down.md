# Shared loss walked a surfing viewer down to its lowest tier

**Found by** the model tester `decision-fixes3` (`shared-loss-walks-a-surfer-down.py`). It came with [the fix that places a change of channel by reports below the old tier](channel-change-lands-above-the-link.md).

**How it showed.** Eight paced viewers all lost 3%. One changed channel every 5 s, and went from 8,000 to 400 kbit/s in four changes.

**Cause.** The survey asked whether loss was shared before it blamed a line. The new code for requests read the same reports, and did not ask.

**Fix.** [Shared loss is now an amount](../shared-loss-is-an-amount.md), which both readers take into account.

**Test.** `UpstreamLossTest.sharedLossIsNotTakenToAnotherChannel`.
