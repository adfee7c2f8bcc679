# An HLS phone whose link slows is taken for gone while it reads

**Found by** the tester `players`, a model, as players-2, with no fault. ffmpeg played the relay's HLS at 8,000 kbit/s, and its link fell to 700. One segment then took over 15 s. The relay cut the connection and ended the session. The player joined again, unmeasured, on the top tier, and that repeated every 28 s.

**Cause.** Only a call, or a playlist's call that waited, was a sign of life. An answer on its way was none.

**Fix.** `Phone` keeps the last call of each connection. If that was for the running channel, and the kernel has had more of its bytes acknowledged (`TcpCounters.hasAdvanced`), the phone is there. A paused player stops acknowledging once its window is full, so it still leaves. Answers to calls for a list do not count.

**Not taken.** An open connection is no sign, since players keep idle ones. `backlog` is 0 while the kernel still holds half a megabyte. The phone's `TcpGauge` cannot tell a segment from a list.

**Test.** `PhonesTest.aPhoneKeepsItsSessionForAsLongAsItTakesOneSegment` failed without the fix. Only the tester's script covered the kernel's part. On real processes the phone was lowered to 400 after 3 s, kept its session for the 80 s of the run, and ffmpeg played on.

**Cost.** None.
