# The hls example took a low-latency stream's pace for its link

**Found by** the model tester `clients`, as a lead from the code.

**How it showed.** By the source of hls.js, the statistics of a segment that comes in parts run from its first part to its last, so they show the stream's own rate. Reported as bandwidth, that lowers a player tier by tier.

**Cause.** The example read the segment's statistics and not the part's.

**Fix.** It reads the part's where there is one.

**Test.** `ExampleClassesIT.theHlsPlayerMeasuresALowLatencyStreamByItsParts`, with a scripted hls.js. No real low-latency stream was played.

**Cost.** None.
