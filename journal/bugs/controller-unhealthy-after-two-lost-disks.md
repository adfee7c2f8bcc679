# A controller once did not answer after two disks were lost

**Found by** a CI run of `8c7f2f48`, in `tools/limits/recovery-keeps-what-a-site-heard.py`. **It is open, and not traced.**

**How it showed.** Two controllers started on empty disks, and the third on one that was behind. For 90 s they never all answered `/healthz`, so one had probably died or hung as it started.

**What we tried.** The rig had deleted the logs. The script then passed in 15 further runs of 15 on that build. Our first guess was the new rule that a founder needs `--peer`, but these controllers have one.

**What changed.** The rig now prints the end of each node's log when a set-up fails, so the next failure will name its cause.

**A likely cause.** A node could [crash if a datagram came just as it bound its port](agent-crashes-as-it-binds.md). The agent of this script runs throughout, and probes the starting controllers over UDP. That crash is mended. We could not make the old build's controller show it, in eight starts under 100 probes a second, so this stays unproven.

**A second attempt found no cause either.**

- I read the start of an empty and of a lagging controller, and found no wait that needs a quorum before the API listens.
- Several threads load classes and native libraries at once, which could deadlock. I started the three controllers so 25 times, with random pauses of up to 400 ms in their class loading. All answered.
- With the mend of the port taken out, and a pause of 20 ms after each bind, no controller crashed in one run.

That run did fail with the same message, since I had cut the wait to 30 s and two clusters shared three crowded cores. All three controllers voted, and none had its API up. So a start that was merely starved is a second candidate.

**A third attempt.** I played the start 78 times on two crowded cores, in random orders, with thread dumps ready. All three controllers answered each time, after 8.5 to 17.6 s. A second reading found no wait for a quorum, and an `Error` on the API's thread stops the process. Nothing proves the cause, so the row stays.
