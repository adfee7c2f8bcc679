# A CMCD player on a lower track keeps its tier where the rungs are close

**This bug is open again.** The fix below [lowered healthy DASH players, and was undone](dash-player-on-its-own-track-is-lowered.md), with its test. `CmcdTest.aTrackWithSeparateSoundIsToldFromACloseTierAbove` is expected to fail. The rest is the record of that attempt.

**Found by** the model tester `tester-player-fixes`. It came with [the fix for the opposite fault](cmcd-player-on-its-own-track-is-lowered.md). 0.4.0 lowers no such player at all.

**How it shows.** A player fetched 730 kbit/s and kept a tier of 1,100.

**Cause.** `Throughput` takes any track within 5% plus 400 kbit/s of the tier for the tier's own, even if it matches a lower tier exactly.

**Fix.** An exact match wins: a tier whose rate is the track's, or the 4.5% more that a manifest's tier gets by default. The viewer's own tier is tried first. Only a track that matches none is judged with the allowance.

**Rejected.** Scaling the allowance with the tier leaves the tester's case of 2,000 under 2,400. It also lowers a healthy player whose ladder has 384 kbit/s of sound beside low rungs.
Letting any match within 5% win brings the opposite fault back for DASH: with 128 kbit/s of sound, the H.264 track of 6,000 falls within 5% of the HEVC tier of 6,195.

**What stays, and why.** Take tiers of 2,224 and 2,433, a viewer on the higher, and a call with `br=2000`. With 128 kbit/s of sound that is the lower tier's track, and with 328 it is the viewer's own.
Both ladders give the same catalog and the same call, and they need opposite answers. So no rule over what the agent is told is right for both. The catalog would have to name each tier's track, which is a new setting.
We leave such a player on its tier. It plays well, and the site spends at most about 400 kbit/s too much on it.

**Cost.** If one tier is padded by hand to just the rate of the next tier's track, a player on that next tier is lowered.

**Tests.** `CmcdTest.aTrackWithJustATiersRateIsThatTiers`. `aTrackWithSeparateSoundIsToldFromACloseTierAbove` shows what stays, and is expected to fail. The tester's script passed on a real cluster, and was deleted.

**How it ended.** The catalog now names each tier's track, in `track_kbps`, and a manifest fills that in. One number was not enough: dash.js names a track without its sound and Shaka with it, and in HLS a player may use the average rate or the peak.
A rule of "below its own track" would have lowered one kind of player or missed the other, so a tier has a list, and a call must match an entry within 1 kbit/s. The highest match at or below the viewer's tier wins, so a rate that two tiers share lowers nobody.
A call that matches nothing, or a tier that names no track, is judged with the old allowance.
For a catalog that names no tracks, that is a limit of what the agent is told, by the two ladders above. `CmcdTest` now shows that such a call lowers nobody.
