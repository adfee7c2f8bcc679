# With key frames at scene cuts, most planned swaps lost up to two seconds

**Found by** the `network` tester, a model.

**How it showed.** Key frames came 2 s after the last, or sooner at a scene cut. With room for one tier, four of six planned moves lost 11 to 43 pictures. With room for both, a move could lose 50.

**Cause.** The next key frame was foretold as the last plus the median gap, and the swap was made then, whether or not one came. A foretold time beyond 1.7 s also gave up a handoff that had room.

**Fix.** The tester proposed to hold the swap until a key frame is really seen. That is too late: the new tier's own arrives at the same moment, before the join. But one key frame can be foretold, which is the one that ends the encoder's longest gap. `KeyFrameClocks` calls a flow uneven once one of its last twelve gaps is 150 ms off the beat. It then foretells by the longest gap that has come twice, or else 2 s, and each key frame that comes earlier times the waiting swaps anew. So a swap is made only at the end of a full gap. A handoff with room is always begun, since a scene cut may come within it.

A doubled datagram no longer counts as a gap. The skew between uneven tiers is measured only from key frames that were both seen.

**The first version** passed the script, but one of its two runs lost 163 pictures in a row. In the other, a record of the packets showed a swap timed by a newly opened tier, whose only gap had ended at a scene cut and so looked even. A tier now takes over the gaps of the one that a viewer leaves for it. The 163 I did not trace, and explain by reading. After a missed swap the receiver has never shown the new tier, and leaves it when it is moved back. The forwarder took the picture to be back, and kept that tier alone on the port for its whole wait, which I had made longer. After a swap among scene cuts, the picture now counts as back only once a key frame was really seen. The next three runs each had one miss, of 33 to 51 pictures, and lost at most five in every other move.

That version also let one stall of an even stream, which makes one longer gap, hide the true interval for twelve gaps. A gap now counts as the longest if it came twice, and once more for each longer one.

**What is left.** Scene cuts may go on, and a receiver gives the old tier up after 4.6 s. So a swap that has met no full gap in 4.4 s is made then, and freezes the picture until the next key frame. With the script's mix, in which six gaps of ten end at a scene cut, I reckon that to be one swap in six. Waiting longer would need new receivers first, as those of 0.4.0 would go dark, and would keep a viewer on a tier that its link cannot carry.

**Tests.** `KeyFrameMovesTest.withSceneCutsASwapWaitsForAKeyFrameThatIsSureToCome` and `aHandoffCatchesASceneCut`. `aSwapAmongEndlessSceneCutsComesJustBeforeOne` is expected to fail.

**Cost.** A swap among scene cuts takes up to 4.4 s, where it took about 1 s.
