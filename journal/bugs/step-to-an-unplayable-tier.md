# A viewer with sparse reports stayed below a tier that it cannot play

**Found by** reading, and listed among the known issues.

**Cause.** A lone report is good for one step up, and a paced viewer tries one tier at a time after a hold-down. The link filter took its steps on the channel's whole ladder. If the device could not play the next tier, the ceiling added no option, and the viewer never moved.

**Fix.** On a channel where some device must skip a tier, the agent gives the filter only the rates that the viewer's device plays.

**Test.** `SkippedTiersTest`, which also checks that a device that switches codec still takes the small step, and that no step passes the link.

**Cost.** On such channels a survey looks up each viewer's device by name. `compare` still gives the filter whole ladders.
