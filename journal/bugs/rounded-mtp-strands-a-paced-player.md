# A rounded `mtp` kept a paced player on its lowest tier

**Found by** a model, from reading CTA-5004, which has players round `mtp` to 100 kbit/s.

**How it showed.** A player on a track of 460 kbit/s said 500. That is over 105% of its track, so it was taken for the link's bandwidth, and the player was never tried higher after a cut.

**Fix.** Both ends of the range that pacing explains are 50 kbit/s wider. A wider share was rejected, since the error is an amount: 11% would be needed here, and would hide 800 kbit/s of real headroom on a top tier.

**Test.** `CmcdTest.aThroughputThatPacingExplainsIsNotTheLinksLimit`.
