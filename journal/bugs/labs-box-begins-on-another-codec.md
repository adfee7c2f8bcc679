# The lab's box showed nothing after a slow start

**Found by** a CI run of `e6837c14`, in `VideoIT`. The box's whole strip was damaged.

**Cause.** A box that has no picture for 3 s gets the slate, which now takes the channel's declared codec. The lab declared HEVC and sent H.264, and ffmpeg keeps its first decoder.

**Fix.** A scenario with real video declares H.264, with the scores that it had.

**Test.** We held the head-end back for 8 s in a patched build. Without the fix the box showed nothing, and with it the box played. No committed test forces that start.
