# A call that nobody waits for is not carried out

**The problem.** A model tester sent `revoked` for a viewer to a controller that had just been stopped with SIGSTOP, hung up after 2 s, and repeated the call at another. Ten seconds later it set `critical`, which was answered `in_force`.
The first controller woke, read the request from its socket and revoked the viewer again. Any change could do that, since none knew how old it was.

| Option | Covers | Misses |
|---|---|---|
| Refuse what waited through a pause | A stopped process or a frozen machine, whatever the caller does | A call that waits up to 5 s for a quorum, or in the network through a partition |
| Refuse if the caller has hung up | Every cause of delay, and it never refuses a caller that waits | A proxy that keeps the connection, or a lost FIN |
| A `sequence` | Everything, even a repeat that the caller itself sends late | Callers that give none |
| A deadline in a header | Everything | Old programs send none, and it needs synchronised clocks |

The first three are built, since each has a hole that another closes. The tester's script passes with them.

**Where to look matters.** My first plan was one check as the request is read. But a pause can fall after it. A settings edit that loses its compare-and-set is then made again on top of the later call, and a declaration without a number takes the turn after it.
So `Caller` is asked before each proposal and each new turn.

**How it is seen.** Jetty reads nothing while a call is served, so `OpenCall` tries to read one byte. If it gets one, that was the start of a pipelined request, and the connection is closed after the answer so that the client sends it again.
A client that shuts its sending side after the request, as `nc` does, now counts as gone. A pause refuses every change that is read in the first second after it.
I first spared new connections. A model tester saw that one which has waited in the listen queue, as a proxy's does, is accepted only after the wake and so looks new.

**The numbers of overrides** are kept for the 10,000 viewers changed last, not for all 100,000, because the settings are written whole at each change. At the limit of 20 calls a second that is over eight minutes.

**Tests.** `AbandonedCallTest` (four of its five cases fail without the check), `PauseWatchTest`, `DeclarationTest.aCallThatWasGivenUpDoesNotStepInAfterALaterOne` and `AccessLimitsTest.aLateNumberedOverrideUndoesNothing`.
