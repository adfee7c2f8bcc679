# An encoder's step back of under a second reached the player

**Found by** the model that fixed [sound at a change of encoder](ts-sound-leaves-time-line-at-failover.md), by reading (part of KB48).

**Cause.** B-frames make times go back too, so only a step of over 1 s counted as a jump.

**Fix.** No reordering puts a key frame before an earlier picture, so any step back at one is a jump. Judging every picture by its decoding time lost on reading, since a muxer that omits those times would then jump at each B-frame.

**What is left.** If the head-end switches in the middle of a group, the step is seen at the next key frame, if it still lasts. The pictures until then lack their references in any case.

**Test.** `OddStreamsTest.anEncoderThatRestartsHalfASecondBackStaysOnTheTimeLine`.
