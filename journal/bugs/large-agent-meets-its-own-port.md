# A large agent cannot start if its JVM's options open a port

**Found by** the tester `warden`, a model, as warden-3. It came with the fix that starts an agent of over 30 sites again with a heap.

**How it showed.** With 31 sites and a JMX port, the agent ended at every start with "Port already in use".

**Cause.** The second JVM replaces the first in one process, and inherited its listening socket.

**Fix.** `ProcessImage` marks every descriptor above standard error to be closed by the replacement.

**Test.** `LauncherIT.aLargeAgentKeepsNoPortOfItsFirstStart`, with a debugger's port, seen failing.

**Cost.** None.
