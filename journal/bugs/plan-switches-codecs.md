# `tiercast plan` let every device switch codec

**Found by** the project's own records.

**How it showed.** With H.264 tiers below an HEVC one, `plan` gave a television the HEVC tier, which a live site never would.

**Cause.** A device that does not say whether it switches is taken to, for the sake of [stored networks](../one-codec.md). Networks from an operator go through `CodecRule.settle`, but `plan` built its own and did not.

**Fix.** It does now.

**Test.** `OfflineCommandsTest.planKeepsADeviceToOneCodecAsALiveSiteDoes`.

**Cost.** Plans for a catalog that mixes codecs in a channel change.
