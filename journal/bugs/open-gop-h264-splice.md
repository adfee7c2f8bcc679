# A move between open-GOP H.264 tiers showed wrong pictures

**Found by** the project's own records. The failing input had been taken out of `DecodedSpliceIT`, and a decoder's warning let through.

**Cause.** An open group begins with an ordinary picture, so the decoder went on counting from the other encoder's pictures, and kept them as references.

**Fix.** `H264Restart` makes the entered picture an IDR picture, and subtracts its frame number and order from every later slice until the stream has an IDR picture of its own. Orders that free pictures from before the entry are left out. References are named by distance, so nothing else changes. [The earlier entry](../real-streams.md) judged this a risk to the commonest codec. It is confined to a splice at an open group: a closed group and a viewer's first group are not touched, and nothing is rewritten unless the first picture can be.

A leading B-frame that is dropped may be a reference, which leaves a gap in the numbers. Closing it would mean rewriting the distances too, so it stays, as after any random access.

Programme information of a tier with other numbers named a program that the player lacked. `ServiceInformation` now renames it in DVB's tables of services and events.

**Cost.** Each slice is copied once more, for as long as the tier has no IDR picture.

**What is left.** The leading B-frames lean on both groups, and cannot be decoded after any splice. A gradual refresh, slice groups and `pic_order_cnt_type` 1 are passed on as before. Raw blocks (I_PCM) in a CAVLC slice lose their alignment if the header's length changes, by reading. Field pictures are handled by the standard's text alone, since x264 makes none, and only ffmpeg's decoder was tried.

**What was tried for a gradual refresh.** Such a stream has no picture that stands alone, so for one period after a move each picture is either built on the old tier's or not shown.
The trial spliced two raw x264 streams (`intra-refresh=1`, 640x360, 25 pictures a period, 1,500 to 500 kbit/s) at a recovery point, and decoded them with ffmpeg.

| Splice | The 25 pictures after it |
|---|---|
| As the receiver makes it | All are shown. 24 match neither tier, and average 38.3 dB against the source, where the new tier alone has 38.7. |
| With an end of sequence, or also an end of stream, before it | The same, since ffmpeg keeps its references. |
| With a decoder that starts afresh, as a new player would | 24 are not shown, so the picture stands still for a second. |

So the one exact way is worse to watch than the bug, for tiers of one size. Keeping both needs two decoders and an overlap of a period, and the receiver decodes nothing. The same holds for an open group's leading B-frames.

**Tests.** `DecodedSpliceIT.openGroupsOfPicturesStayWholeAndInOrder` has its input back, with slices, CAVLC, weights, pyramids and interlacing, and fails at any warning. `RealStreamsTest.anotherTiersProgrammeInformationNamesTheProgramThatThePlayerHas` covers the tables. `VideoIT` has the cut to 30% back, beside the demo's.

`DecodedSpliceIT.aMoveIntoAnOpenGroupLosesNoPicture` and `aMoveIntoAGradualRefreshShowsNoWrongPicture` show what is left, and are expected to fail.
