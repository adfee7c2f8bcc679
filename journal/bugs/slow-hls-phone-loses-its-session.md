# An HLS phone whose link slows is taken for gone while it reads, again and again

**Found by** the tester `players`, a model, as players-2. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** lost session, and oscillation. Its connection is cut in mid-segment; it joins again unmeasured on the top tier, and the cycle repeats every 28 s. (At a full site or with an expired ticket it could not come back; not run.)
- **Promise:** B3a; boxes.md, "its session ends 15 s after the player has gone".
- **Takes:** no fault. ffmpeg on the relay's HLS at 8,000 kbit/s, and the link falls to 700, which carries the lowest tier (400).
- **Cause:** `HlsOutlet.isRead` is true only for waiting playlist calls, so a segment that is still being written is no sign of life (`Phone.tend`, `isSilent`, `hasGone`). The new `Phone` has a new `TcpGauge`, so the rejoin is a guess.
- **Script:** `slow-hls-phone-loses-its-session.py`
