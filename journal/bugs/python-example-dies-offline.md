# The Python example died when its box had no address

**Found by** the `clients` tester, a model.

**How it showed.** `OSError: Network is unreachable`, and exit status 1 with no leave.

**Cause.** Three calls of `sendto` were unguarded.

**Fix.** All go through `send_to`, which counts the datagram as lost.

**Test.** `test_it_goes_on_after_its_box_had_no_address` in `cli/src/test/players/test_viewer.py`, which `ViewersIT` runs.

**Cost.** None.
