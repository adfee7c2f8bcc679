# A DASH player on its own track was lowered

**Found by** the model tester `player-fixes3`. It came with [the rule that an exact match wins](cmcd-player-on-a-lower-track-is-not-lowered.md), and was in no release.

**How it showed.** The tracks had 384, 512, 768 and 1,024 kbit/s, and the sound 256. A healthy player that always fetched its own tier's track held 1,338, 1,071, 803 and 1,071 kbit/s in turn.

**Cause.** The track of 1,024 equals the next lower track plus the sound, so it matched the lower tier exactly. A tier that counts separate sound never matches its own track. We had taken an exact match for proof, but ladders are made of round numbers, so such a match is common.

**Fix.** The rule is undone. Take tiers of 1,071 and 1,338 and a call with `br=1024`. Where the sound is inside the tracks, that is the lower tier's track, and with 256 of separate sound it is the viewer's own. The agent is told the same in both cases.
Lowering a healthy player again and again is worse than spending up to about 400 kbit/s too much on one that plays well.

**Cost.** A player on a lower track again keeps its tier where the two are under about 400 kbit/s apart. A real fix needs each tier's track in the catalog.

**Test.** `CmcdTest.aTiersOwnTrackMayHaveTheRateOfTheNextTrackWithItsSound` failed before.
The tester's script passes on a real cluster.
