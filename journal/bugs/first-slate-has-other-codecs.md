# A refused box stayed on the slate after its admission

**Found by** the `reports` tester, a model, with `refused-box-stays-on-slate-of-other-codecs.py` and `box-that-began-on-the-slate-has-no-sound.py`.

**How it showed.** ffmpeg decoded nothing of an MPEG-2 channel, after a slate in H.264. At an empty site it had no sound on an AC-3 channel, after a slate in AAC.

**Cause.** A stream that began with the slate borrowed any channel's program, or the slate's own. ffmpeg chooses its decoders once.

**Fix.** `ChannelSlates` takes the program that one of the channel's tiers last had, whoever watched it. Failing that it takes another channel's in the catalog's codec, or makes one up in that codec.

**Still open.** The second script still shows its bug. Until a channel has once arrived, a site where it has AC-3 looks the same as one where it has AAC, since the catalog names only the picture's codec. By reasoning, listing every sound in the slate does not help, as ffmpeg then picks one for good. It takes a new field in the catalog.

**Test.** `UnusualBoxesTest.aFirstSlateHasTheProgramThatItsChannelLastHad` and the two after it, of which the last is an expected failure.

**Two fixes that failed.** The `wire` fixer, a model, made each slate with ffmpeg, followed it by a programme, and had ffmpeg decode the whole from a pipe.

| The slate has | A channel in AAC | A channel in AC-3 |
|---|---|---|
| Both sounds, each on the PID that such a channel would get | Has sound | Has none after the slate |
| No sound at all | Has none | Has none |

**No slate can do it.** Two sites that differ only in the sound of a channel which neither has had room to receive send the same slate, and ffmpeg picks its one decoder from that. What remains are new features: a field for the sound in the catalog, or transcoding in the relay.

**The field.** A tier may now state `sound_codec`, and the first slate takes it. The slate lists AC-3 as ATSC does, and a DVB channel's would have gone to another PID, so `OutputPids` now counts both listings as one codec. The tests are `UnusualBoxesTest.andTheCatalogsSound` and `OutputPidsTest.oneCodecKeepsItsPidHoweverItIsListed`. The script, whose catalog states no sound, still shows its bug. A manifest's own word on its sound is not used.

**No default mends it.** AC-3 as the default would pass the script and fail its control. The site could learn each channel's sound by joining it for a moment, but the script's budget is 0 from its start, and such a join would exceed it.
