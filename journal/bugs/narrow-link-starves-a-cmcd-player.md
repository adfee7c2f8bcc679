# A CMCD player on a link a little too narrow was lowered only once it starved

**This bug is open again.** The fix below [lowered healthy players, and was undone](shaka-that-catches-up-is-lowered.md). `CmcdTest.aPlayerOnALinkALittleTooNarrowIsLoweredBeforeItStarves` is again expected to fail. The rest is the record of that attempt.

**Found by** the project's own records.

**How it showed.** A player kept its track of 4,300 kbit/s on a link of 3,870. Its buffer ran down for half a minute, and it kept its tier until under 0.5 s was left.

**Cause.** Each call was judged alone, and alone it is also the call of a paced stream on a wide link.

**A wrong guess.** We had given this up, because a buffer falls by only 0.4 s within the 5 s that a decision may use. But the verdict is made anew from each fresh call, and the history only has to say whether to believe that call's `mtp`. It can lower, and never raise.

**Fix.** `BufferTrend` keeps the peak of the buffer in each 4 s. A paced stream on a wide link comes as fast as it plays, so its peaks stay level. If `mtp` is below the track in every call, and four peaks fall with no rise between, `mtp` counts as the link's bandwidth.

Three honest players look alike, and each has a guard and a test:

- Reports that beat against the segments sample a sawtooth ever later. A report misses a peak by at most the gap before it, so the fall must be larger than that gap.
- A seek lowers the buffer once, and so gives too few falls.
- A player that catches up with the live edge drains its buffer on purpose. It says so in `pr`, which the set-ups for dash.js and Shaka now send.

In a quiet scene `mtp` is far below the link, so the report is never below the next tier down.

**Cost.** The verdict takes 16 to 20 s, so a buffer that empties sooner still starves first. A player that catches up for that long without `pr`, with `mtp` always below its track, loses a tier for a hold-down. A new agent starts the count anew.

**Tests.** `CmcdTest.aPlayerOnALinkALittleTooNarrowIsLoweredBeforeItStarves` plays the same calls as when it was expected to fail, but now a second apart and for one viewer, and asks for more. The three tests after it guard the others.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
