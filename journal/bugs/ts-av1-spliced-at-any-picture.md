# AV1 was spliced at any picture

**Found by** the `network` tester, a model.

**How it showed.** Three of four entries into an AV1 tier were not at a key frame, and 62 of 575 pictures decoded wrongly.

**Cause.** A frame counted as a picture only by its stream id, and AV1 has the private id that AC-3 has too. Every frame of sound is a key frame.

**Fix.** The receiver asks the program's map. The forwarder has no map, so it takes a frame with a private or extended id for a picture if it begins with a start code, as AV1 and VC-1 do and sound does not.

**Test.** `OddStreamsTest.aPictureWithAPrivateStreamIdIsAKeyFrameOnlyIfItIsMarked`. The forwarder's part was not tried on a bridge.
