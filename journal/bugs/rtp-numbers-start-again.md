# An RTP receiver froze whenever its stream was opened again

**Found by** the `boxes` tester, a model, with `rtp-box-freezes-after-relay-takeover.py`. The `reports` tester, a model, added `rtp-box-freezes-after-line-flap.py` and `zap-restarts-stream-of-box-with-same-address.py`.

**How it showed.** After a takeover or a flap, ffmpeg stood still for as long as it had been watching.

**Cause.** Each stream began at number 0 under a new SSRC. ffmpeg ignores the SSRC, and dropped the datagrams as late.

**Fix.** The numbers belong to the line and the address (`RtpNumbers`), and go into the relay's notes. The next relay goes on 2,500 further, which is more than 40 Mbit/s send between two notes and less than RFC 3550's restart. The SSRC is the group.

**Not done.** Numbers cannot come from the clock, since they must follow on at any rate. Without notes, they [go looking for the box](rtp-numbers-lost-with-the-notes.md).
Of two boxes with one address, the one that stays still pauses for 0.2 s when the other changes channel. Keeping its stream until it answers would make every change on such a line a second session, which a full site refuses.

**Test.** `UnusualBoxesTest.rtpNumbersGoOnThroughAFlapARejoinAndATakeover`.
