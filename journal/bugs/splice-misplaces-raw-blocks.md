# A move into an open group misplaced CAVLC's raw blocks

**Found by** the model that wrote [the splice into open groups](open-gop-h264-splice.md), by reading (part of KB48). Noise at the finest quantizer makes x264 write such blocks, and shows it.

**Cause.** A raw block begins at a whole byte. Making the first picture an IDR picture added 34 bits to its header.

**Fix.** Its id is one less, whose code is two bits shorter, so the header grows by four bytes.

**What is left.** By reading, a header also changes its length where orders about earlier pictures are dropped. I wrote an expected failure for that with a pyramid of B-frames, and it decoded without a warning, so that case has not been seen. Mending it would take a parser of whole slices.

**Test.** `DecodedSpliceIT.rawBlocksInCavlcStayAlignedInAnOpenGroup`.
