# The hls example stays frozen on its top tier when its link falls far

**Found by** the tester `players`, a model, as players-7, with no fault. Chromium played live HLS with segments of 6 s at 7,800 kbit/s, and its link fell to 1,000. After 150 s it still held that tier, and its picture had stood still for 120 s.

**Cause.** `AssignedHls.measure` reported only a segment that had just finished. One would have taken 44 s, and none did, so every report was empty.

**Fix.** While a segment has been coming for 0.9 s or more, the page reports what has come since its last such report. An average from the start would hide a fall late in a segment. The wait for the first byte is left out, since a slow server is no slow link. A load that has been aborted or has failed reports nothing.

**Test.** `ExampleClassesIT.theHlsPlayerMeasuresASegmentThatDoesNotFinish` failed without the fix. In the tester's script, on real processes, the viewer was lowered within 6 s, and its picture never stood still.

**Cost.** A server that stalls in the middle of a segment now lowers the viewer.
