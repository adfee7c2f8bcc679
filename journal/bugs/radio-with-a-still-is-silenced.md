# Radio with a still picture was silent half of the time

**Found by** the `reports` tester, a model, with `radio-with-a-still-is-silenced.py`.

**How it showed.** With a picture every 10 s, the box got 9 s of sound in 20.

**Cause.** Only pictures held the slate off.

**Fix.** On a channel whose tiers have no height, sound does too. Television whose picture has stopped must still get the slate, so the stream cannot decide it, and every relay is now sent the channel guide.

**Test.** `UnusualBoxesTest.soundHoldsTheSlateOffOnlyOnRadio`.
