# After a clock's step, requests got tiers far above their links

**Found by** the `audit` tester, a model (`clock-step-puts-viewers-above-their-links.py`).

**How it showed.** The time of day was stepped forward by 1 s. Viewers that had always reported 1,500 kbit/s then changed channel, and were put on 5,000: 29 of 30 after the forwarder's step, and 12 of 30 after the agent's.

**Cause at the forwarder.** A step looks like a sleep, after which the forwarder takes no deadline for 1.5 s. After two such refusals the owner planned its requests with no measurements. That rule was made for storing that takes seconds, but here both refusals came within milliseconds.

**Fix.** The owner knows whether a refused deadline had passed by its own clock. If it had not, the owner waits 1.5 s before its second try.

**A fix that failed.** At first the owner waited after any two such voids, and then tried a third time. That also held up requests on a slow path, where no clock had stepped. `VoidingTest` counts those voids and caught it, but only in the full run, since I had run just the agent's tests.

**Cost.** After a step of the forwarder's clock, requests wait 1.5 s. Cuts do not wait.

**Cause at the agent.** It too takes the step for a sleep. Had it slept, every viewer's clock would be ahead of its own by that much, and could hide as much of a report's age. So it believes no report until the viewer has said Hello and measured again.

**Fix there.** A request that came with a new report, and whose viewer has none that counts, waits up to 1.5 s for the next. It hears `PENDING` meanwhile. That also mends a request that is under way at the step.

**It was first too wide.** Any request whose report did not count waited, and that is most of those which meet a second takeover. `AgentFailoverTest` then had 1,533 ms against its 1,000. The lead took that for its own wait of 1.5 s, until changing each constant in turn showed otherwise. Only a step of the agent's clock now makes a request wait. One that crosses a takeover is still placed by a guess.

**A wrong guess.** The wait was first 2.2 s, since only a new report drew the Hello. A viewer that had stopped reporting then had no final answer within 2 s. Now any message under a reading from before the sleep draws it.

**Options that lost.** The report that is repeated after the Hello was still measured before it. Capping the request by a report of unknown age breaks `fresh`. The kernel's boot clock would tell a step from a suspension, but not from a virtual machine's.

**Cost there.** Such a request takes up to 1.5 s longer. A viewer that sends no report in that time is placed by a guess, as any unmeasured one is.

**Tests.** `ClocksTest` has both, and puts the request at thirteen times around the agent's step.

On real processes, in one run each, the agent's step put 7 of 30 viewers above their links before the fix, and none after it.
