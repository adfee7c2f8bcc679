# A viewer loses its session 45 s after the agent heard it

**Found by** the tester `witness`, a model, as witness-7. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** lost data (an admitted viewer is left in no group).
- **Promise:** promise 3; `never_dropped`, "A session ends only by a leave, a stop or 260 s of silence".
- **Takes:** a site with one agent. A viewer that has long been silent speaks while the forwarder is down. The agent then dies too, and both return on the kept disk within 30 s. The viewer stays quiet, as it may for 260 s.
- **Cause:** the note's count of its silence (`MemberFacts.silentMs`) could not be corrected, and `SilenceWatch.resume` goes on from it, though the forwarder has restarted since it was written. A reloaded note's counts should not count.
- **Script:** `heard-viewer-expires-after-restart.py` (5 minutes; control: the agent lives).
