# A relayed stream's clock left MPEG-TS's tolerance

**Found by** a model that read the release against outside specifications (SP11). No box was seen to mind.

**How it showed.** A delay that was 100 ms out of bounds ran the clock 500 in a million off, where the standard allows 30.

**Cause.** One gain served two ends: working off a standing delay, which can wait, and following the sender's rate, which cannot.

**Fix.** The slew is capped at 30 in a million, or at the sender's measured drift if that is more. A plain cap lost on reading: on a machine whose own clock is 100 off, the delay would run out and the clock jump every few hours. `SenderDrift` takes the median of fifteen minutes' changes, since a rate over the whole time would take each move between skewed tiers for drift.

**Cost.** A delay that is 100 ms too short is mended in an hour, and not in nine minutes. The 30 are counted from the machine's clock, and the standard's limit on how fast the rate may change is not kept. RTP's marker is still not set at a jump, which the stream's own flag announces.

**Test.** `PacedPlayerTest.theClockStaysWithinThirtyInAMillionWhateverStepsItsDelayTakes`. The test of a day's drift is unchanged.
