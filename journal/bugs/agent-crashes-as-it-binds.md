# An agent that restarted under load could crash as it bound its port

**Found by** the `audit` tester, a model, in a run with random faults (`agent-crashes-as-it-starts-under-load.py`).

**How it showed.** A restarted agent said that it was ready, and stopped with a `NullPointerException`. On one core, with 25,000 reports a second for each lane, the first restart was enough.

**Cause.** `RealDatagramPort`'s constructor handed itself to the loop, bound the socket, and only then set its fields. The loop could read a datagram in between. The agent's own handler had a guard against just that, but the port touched its fields before it called the handler.

**Fix.** A port reads nothing until it is built. That covers every user of the class, the controllers' port for probes included.

**Test.** `RealPlatformTest.aPortReadsNothingWhileItIsBeingBuilt`. The script's agent now survives all 15 restarts. The fix costs nothing.
