# Two lanes of web players took all the files

**Found by** the `stress` tester, a model.

**How it showed.** With 2,048 files and 1,960 players on two ports, the agent could not dial its forwarder again.

**Cause.** Each lane had a pool of 80% of the files.

**Fix.** `WebGateway.start` takes all lanes, and makes one pool. No caller can make a pool for one lane any more.

**Test.** `ViewersIT.webPlayersAtTwoLanesLeaveTheAgentSomeOfItsFiles`, on a process with a low limit on files.

**Cost.** With the unit's 65,536 files, an agent takes 52,428 web connections however many ports it has.
