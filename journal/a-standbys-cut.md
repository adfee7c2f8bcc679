# When a standby makes a cut

**Problem.** In 0.5.0 a standby made any cut that had stood for 40 ms. [On the chain](the-switch-over.md) that rule went, because a fallback beside a living owner makes the owner open the site again, and in a fleet-wide storm most cuts stand for longer than that.
The standby then waited for 100 ms without a pulse, and a cut at a paused or silently dead owner took 86 to 107 ms against 49 to 59.

**Decision.** A lane is late after five of the forwarder's checks without a pulse, which is 40 to 50 ms. If one of its pulses has come 10 ms behind its turn in the last 10 s, it keeps the ten checks.
Pulses have a thread and a link of their own, so an owner that is only busy is never late, however long its queue of cuts is. A machine that stalls often shows that in its pulses, and is given the old patience.

| Option | Why it lost |
|---|---|
| The cut's age, as in 0.5.0 | It measures the owner's queue. A lane with 75 sites needs over 50 ms just to plan their cuts. |
| The cut's age, unless the owner has installed anything meanwhile | A standby sees only the sites that it shares with that lane, and one long task looks like a death. |
| A pulse every 10 ms | It would save about 10 ms more, and doubles what is already 7% of a standby's CPU. |
| Five checks for every lane | A starved machine would have its sites opened again in each storm, when it can least afford that. |

We weighed these on paper, and built none.

## Measured

Times to fit are in ms, for an owner that fails about 5 ms before its link is cut. The real runs took turns, and are those of [cuts go first](cuts-first.md).

| | Ten checks | Five |
|---|---|---|
| Real processes, a pause, the median viewer | 100, 88, 99 | 48, 61, 34, 41 |
| Simulated, a pause and a silent death, p99 of three seeds | 88, 88, 88 | 38, 38, 38 |

In the runs of 48 and 61 ms the pause took effect only after the owner had heard the cut, which is the worst moment.

**Cost.** A steady owner's first stall of 20 to 100 ms now lets its standby cut, if a cut comes just then, and the site is opened again. A forwarder of 0.5.0 keeps its ten checks.
