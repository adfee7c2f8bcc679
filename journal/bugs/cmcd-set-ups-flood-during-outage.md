# The CMCD set-ups made ever more calls while the agent was away

**Found by** the `clients` tester, a model.

**How it showed.** One dash.js player went from 1 call a second to 137 in 140 s.

**Cause.** The reporter in hls.js and dash.js queues a failed event again, and sends it with every later one.

**Fix.** Both set-ups tell their player that every call succeeded: the loader for hls.js, and a response interceptor for dash.js.

**Test.** `ExampleClassesIT.theCmcdSetUpsHideAFailedCallFromTheirPlayers`, and the script of this name with the real players.

**Cost.** None, since the events were too old to count.
