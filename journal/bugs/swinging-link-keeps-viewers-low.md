# A link that swung well above the load kept viewers low for ever

**Found by** the model tester `tester-record`. 0.4.0 has it too.

**How it showed.** A site with a hold of 30 s used 11 Mbit/s, and its link swung between 16 and 19. A critical viewer's best tier fitted throughout, but nobody was raised in 135 s. On a steady 16, which is a worse link, it was raised after 30 s.

**Cause.** It was meant. [To spare viewers moves](../uplink-damping.md), a rise of less than half waited for a whole hold without any dip. Every dip renewed that wait, though it stayed far above the load.

**Fix.** The rule is deleted. A site is granted the lowest budget of a whole hold, whatever its size.

**The trade-off.** The rule served a goal of our own: at most eight moves of a viewer in ten minutes of flapping. The promise of a raise within the hold is a requirement, and the two cannot both hold when the dips differ in depth. I looked for a way to tell a swinging link from a flapping one, and found none: the tester's link is a flapping one whose dips are 45% above the load. A longer hold for small rises would only have narrowed the promise.

| Ten minutes of dips, 667 viewers | Most moves of one viewer |
|---|---|
| All of one depth, with either rule | 6 |
| Depths from 30% to 45% of need, with the old rule (3 seeds) | at most 8 |
| The same, now (21 seeds) | 6 to 14 |

**Tests.** `UplinkDampingTest.aLinkThatSwingsAboveTheNeedRaisesAfterOneHold`. `tenMinutesOfFlappingCostAtMostEightMoves` keeps its three cases of one depth. Its other three asked for what the promise forbids, and one of them failed. They are now `dipsOfChangingDepthAreFollowedUpOnlyAsFarAsAWholeHoldAllows`, which checks ten times a second that the load never rises past what has lasted for the hold, give or take the 1% that is taken for a wobble.
