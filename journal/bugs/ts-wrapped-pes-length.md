# A PES length that had wrapped damaged every picture

**Found by** the `network` tester, a model.

**How it showed.** A multiplexer wrote the length of pictures over 64 KiB modulo 65,536. All 195 were cut short, though ffmpeg plays them.

**Cause.** A frame ended once it had at least its stated length.

**Fix.** A picture ends early only if it has exactly that length and its packet is stuffed. The exact length alone, as the tester proposed, would still cut one such picture in 184.

**Test.** `OddStreamsTest.aPictureWhoseLengthHasWrappedIsWhole`.

**Cost.** A picture that states its length and exactly fills its last packet waits for the next one.
