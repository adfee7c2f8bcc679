# A line got its old group 5 s into a handoff

**Found by** a CI run of `cd5e9362`, in `tools/rechecks/bridge-paused-forwarder-keeps-handoff.py`. It had passed its two earlier plays. **It is open, since the cause is not shown.**

**How it showed.** The forwarder was paused for 5 s just as a handoff began, and the line's last packet of the old group came 5.03 s after the first of the new. The script keeps no packets, so we do not know whether the old group ran all along, or came back for a moment at the pause's end.

**One cause, by reading.** Each second the forwarder writes its deadlines to the kernel again. If it is paused just before that, it writes one that has passed, and that was rounded up to 10 ms, so the old group came back. An overdue deadline is now written as ended. No test shows this. A pause between the reading of the clock and the write can still bring the group back until the next step.

**What it cost CI.** The rechecks had joined CI an hour before, with two plays where ten are due. They are out again, so this failure blocks no landing, and nothing in CI would show it.
