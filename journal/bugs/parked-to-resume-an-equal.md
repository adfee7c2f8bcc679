# A viewer was parked to resume its equal on another channel

**Found by** the fuzzer's new rule that only a cut or a higher priority parks anyone (`wobble` seed 3023), in code that 0.4.0 has too.

**Cause.** An offer first starts each channel on the best set of tiers that costs no more, and adds the savings to the room. With two codecs that set may drop one viewer's dear group for two parked equals' cheap one.
The grant rightly refused that, but the savings had been spent on another channel by then, and the fit that followed parked the viewer to pay for it.

**Fix.** A set that parks an equal saves nothing.

**Test.** `NeighboursTest.nobodyIsParkedToResumeAnEqualOnAnotherChannel`.
