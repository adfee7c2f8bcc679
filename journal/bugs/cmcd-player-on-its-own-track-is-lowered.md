# A CMCD player on its own track was lowered

**Found by** the model tester `tester-edges`. It came with [the rule for a player that keeps a lower track](cmcd-raises-viewer-past-its-link.md).

**How it showed.** A healthy paced player on an H.264 track of 6,000 kbit/s was lowered 11 s after it joined, because its ladder also had HEVC at 5,800.

**Cause.** The track's rate, which has no packet headers and in DASH no sound, was compared with what the lower tiers cost, which has both.

**Fix.** A track counts as a lower tier's only if it is too low for the viewer's own, with 5% for headers and 400 kbit/s for sound. Of the lower tiers that it may belong to, the highest is taken.

**Test.** `CmcdTest.aTrackIsNotTakenForThatOfACloseTierBelowItsOwn`.

**Cost.** A player that keeps a track within that margin of its tier is not lowered to it.
