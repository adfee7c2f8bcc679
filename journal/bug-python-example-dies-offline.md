# The Python example died when its box had no address

**Found by** the `clients` tester, a model.

**How it showed.** `OSError: Network is unreachable`, and exit status 1 with no leave.

**Cause.** Three calls of `sendto` were unguarded.

**Fix.** All go through `send_to`, which counts the datagram as lost.

**Test.** The script `python-example-dies-offline.py`, which needs a network namespace.

**Cost.** None.
