# Starved controllers are slow, and agents made that worse

**Found by** the model tester `stress` (`starved-controllers-break-priority.py`). Three controllers share one core for 40 ms in every 440. Fallbacks then take over 5 s to reach the ledger, and raises are late. **That is still so.**

**A wrong guess.** We had blamed `ShardInbox`, where a question waits behind older messages. Prints on real processes showed that the questions had not even been read from their sockets, for up to 30 s, and that a commit took 4 s before the cut began.
In 36 s the three processes had 3.3 s of CPU. In one run the pulses' real-time threads took 1.4 s of that, the lab's calls to the API 1.0 s, and the shards 0.36 s. No order of the shards' work fits a commit into 5 s there.
The script's stops are no fault that the checker knows of, so it calls such a site served.

**What fed itself.** An agent repeated each open mend, with its table, about every second and at each change of route. The controllers had to read 15 MB of copies in the ten seconds after the stops, for twelve small sites.

**Fix.** A controller that is over 500 ms behind with a link gets no further copy until its echo shows that it has read the last. On one connection a second copy can never arrive sooner. A repeat that a change of route calls for is put off, and not forgotten.
It rests on echoes, so a slow path still gets one copy for each round trip. We left digests alone, since the detour around a stalled link needs them.

**Cost.** A copy that a busy controller has read and then shed is repeated up to a second later.

**Tests.** `BusyControllersTest`: 3 copies where there were 40. `OverloadedControllersTest` simulates such stops, a twentieth of a core, and restarts on top of that. It passed without this fix too.

**On real processes** the script still fails, and its counts vary too much to show a gain: 3 to 285 findings of `priority` in three runs after the fix, and 124 in one before. The script leaves all three controllers on one core, which they fill even without the stops.
Leaders then change with no fault, as a peer that gets no core for 130 ms looks dead. In one run that gave the cores back, no leader changed, and the run ended on time with every request settled.

Of three `priority` findings that lowered a viewer, we read two. One was planned on reports that were 37 s old, which the gate caught, so it was never delivered.
The other came 50 ms after a fallback's answer, when the leader had no measurements yet, and lasted for a second.

**A lead.** In one run a pulse thread used 5.7 s of CPU and kept all else from the core. We think that it spun on a queue whose writer had been stopped, which only one core and equal real-time priorities would allow. We did not trace it.

**Not tried.** Two million viewers, and a site of 50,000, need more than the four cores that we had.

**How the lead ended.** A real-time reader does spin on Netty's task queue. [Loops now have another](../real-time-and-spinning.md).

**Once sites planned.** Three runs of the script had no `durable` finding, where one of 0.5.0 had 12. They had 5, 541 and 957 of `priority`, and all that were printed were late raises. I took the standstill for a fault of the chain, but 0.5.0 stood still as well:
joins took 15 to 19 s at the median, and 10 s there. The script leaves the three controllers 0.09 of a core between them.

**What is left of it.** The checker prints only its first few findings, so we judged one run again with a copy that prints all. Its 1,695 findings of `priority` were all late raises, and its 12 of `budget` were cuts that stood after their end. Nobody was lowered, parked or refused out of turn.
The controllers stored nothing for 30 s of that run, and no raise may be delivered unstored. So these viewers lose time, and get no wrong answer. It stays a known issue, since we cannot prove that 3% of a core is too little to store a record.
