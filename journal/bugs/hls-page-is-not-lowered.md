# The hls example stays frozen on its top tier when its link falls far

**Found by** the tester `players`, a model, as players-7. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** wrong answer. 150 s after a fall to 1,000 kbit/s it still holds 7,800, though the tier of 500 fits twice, and the picture has stood still for 120 s.
- **Promise:** D2 (down after 3-4 s, outages within 24 s), W12, B9.
- **Takes:** no fault. Live HLS with segments of 6 s, in Chromium.
- **Cause:** `AssignedHls.measure` reports only a segment that has *finished*, and hls.js is pinned to its level. No segment ever finished in these runs (hls.js seems to abort each one; not traced), so every report is empty. Even a finished one would take 44 s. It should measure the load in progress.
- **Script:** `hls-page-is-not-lowered.py`
