# The Python example looked a silent agent up only every 20 s

**Found by** reading it against `docs/viewer-protocol.md`, which asks for a look-up after 2 s without a reply. A unit test confirmed it.

**How it showed.** After the agent had moved to another address under the same name, a tune could wait for 22 s, though the example gives a join up after 10.

**Cause.** The next look-up's time was fixed when the last one began.

**Fix.** The example keeps the time of its last look-up, and works out each time whether the next is due: after 2 s while a Hello or request has had no reply for 2 s or a name is unknown, and otherwise after 20 s. A `PENDING` answer counts as a reply, so a slow controller draws no look-ups.

**Test.** `test_it_looks_the_name_up_after_two_seconds_without_a_reply` in `test_viewer.py`, which failed before.
