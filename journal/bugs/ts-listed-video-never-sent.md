# A listed picture that was not sent silenced the program

**Found by** the `network` tester, a model.

**How it showed.** A radio service whose map lists a video PID gave no sound, and `watch` said that it had no key frames.

**Cause.** The listed picture led the program whether or not it came, and a group is entered only at the lead's key frame.

**Fix.** If no picture has begun 3 s after the group's first packet, the sound leads until one does. The lead never goes back to the sound, or a slide show would change the output's map at every picture.

**Test.** `OddStreamsTest.soundPlaysThoughTheListedPictureIsNotSent`.

**Cost.** Such a service starts 3 s late.

**The first fix had two faults**, which the `wire-fixes` tester, a model, found. A scrambled picture never begins a frame, so its clear sound took the lead and `watch` no longer said why there was no picture (`ts-scrambled-picture-goes-unexplained`). The sound now leads only if the picture's PID has had no content at all. And a picture that began later was written from the middle of its GOP (`ts-returning-picture-starts-mid-gop`), so it now waits for a key frame. `OddStreamsTest` has a case for each.
