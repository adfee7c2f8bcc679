# Strict HLS players did not start, or stalled

**Found by** a model tester that read other projects' bug reports and RFC 8216, and tried each on a running relay. ffmpeg, VLC and hls.js on television had hidden all of these.

| What happened | Cause | Fix | After it, in one run |
|---|---|---|---|
| Chromium's own player failed for good | The first playlist had two segments | A playlist waits for three. The first is cut after 1 s at any frame, so with key frames 2 s apart the wait stays 4 s. | It played 15 s of the first 20. |
| hls.js played 0 s of 30 of radio with a still every 10 s | Segments were cut only at pictures, and their stated lengths were clamped | Radio has no pictures in HLS. On television the sound is cut while the pictures pause. | 30 s of 30 |
| After an outage of 20 s, hls.js was silent for 36 s more | A new stream came under the old address with no tag | Each segment has a date and a discontinuity sequence number. A jump of the times within a stream is tagged too. | 40 s of the 40 that began 20 s after its return |
| A segment went 4 s after it left the playlist | 12 s were kept, where the RFC asks for 21 | Streams share the relay's memory evenly, between 12 and 21 s each. | It stayed as long as it was owed. |

**Not chosen.** Waiting for a third whole segment would add 2 s to every start. Reserving 21 s for each stream would cut a relay's HLS viewers from 130 to 80. Repeating the still in every segment needs new pictures with new times, and leaving the track in the map makes a browser wait for it; neither was tried.

**What stays.** A playlist that a second relay has taken over begins with one segment, since its player is running. A master playlist names no `CODECS`, which are not known before the first key frame. Dates and numbers were added together, so we do not know which of them hls.js needed.

**Tests.** `HlsOutletTest`, and in `PhonesTest`: `aFirstPlaylistHasThreeSegmentsAndOneAfterAnOutageSaysThatItsTimesAreNew`, `aSegmentOutlastsItsPlaylistByThatPlaylistsLength` and `segmentsGoOnWhileThePicturesPauseAndRadioHasNone`.
