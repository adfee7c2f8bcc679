# At a change of encoder, sound left the time line

**Found by** the `network` tester, a model.

**How it showed.** When the head-end went over to an encoder with another clock, three or four frames of sound were written an hour from their picture. The sound then had a hole of 1.15 s.

**Cause.** A jump is noticed at the picture, which is whole only when the next begins. Sound that came first was placed with the old shift. Its time was noted as the newest, so the right frames were then dropped as already given.

**Fix.** Sound that is far from both its picture and its own last frame is dropped, and its time is not noted. If it stays there for a second it is played, since some streams really carry it so. Judging by the picture alone would have silenced those, and subtitles too.

**Test.** `OddStreamsTest.soundThatJumpsBeforeItsPictureStaysOnTheTimeLine`.

**What is left.** The few frames before the picture's jump are lost. A step back of under 1 s was [fixed later](small-step-back-is-missed.md).
