# One wrong DTS spoiled every later picture's

**Found by** the `network` tester, a model.

**How it showed.** After one wrong bit in one header, all 223 later pictures had a DTS 1,485 s after their PTS.

**Cause.** The output's DTS may only rise, so it followed the wrong one and added a tick for each picture.

**Fix.** A DTS after its own PTS is not followed, and that picture gets the last DTS plus a tick. Capping it at the PTS would still have pushed the next B-frames past their own.

**Test.** `OddStreamsTest.oneWrongDecodingTimeHarmsNoOtherPicture`.
