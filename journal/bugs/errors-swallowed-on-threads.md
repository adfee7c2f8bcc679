# A node that ran out of memory went on without a word

**Found by** the `stress` tester, a model, as part of the hang that unfinished web uploads caused.

**How it showed.** An agent's direct memory was used up. Its lane stood still, its log had no line about it, and the process ran on, so nothing restarted it.

**Cause.** Only a node's own tasks were guarded. Netty logs and drops what a flush throws, and hands other errors to `exceptionCaught`, where our handlers took them for a lost datagram or a broken link. `ExitOnOutOfMemoryError` covers only the heap. The senders, the uplink's tap and the monitor's gauges ran on threads that simply died, and the bridge's survey on an executor that never ran it again.

**Fix.** A node's platform is the handler of every thread's uncaught errors. Code that catches failures in order to go on passes an `Error` to that handler with `FatalErrors.passOn`.

Stopping for any uncaught exception was weighed and left out. The rehearsals and warm-ups run on such threads, and a fault in them would then stop a node that serves well. Such an exception is now logged with its thread.

**Test.** `FatalErrorsTest`.

**Cost.** One small object for each flush of a link.
