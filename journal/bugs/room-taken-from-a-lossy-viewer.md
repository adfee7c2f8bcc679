# A lower priority took the room of a viewer that had been lowered for loss

This is mended, and was traced only in part. A scenario wakes 80% of the boxes at 50 of 100 sites just as their links are halved. On real processes and 21 cores, four fresh seeds kept every promise, and a fifth, 81005, had one `priority` finding among 68,175 cases.

A `premium` viewer had been lowered twice for loss, from 9,000 to 2,500 kbit/s. About 17 s later a lower priority's request took 800 kbit/s, and the checker says that the viewer could have had 9,000 with that room.
The lab ran up to 555 ms late in that run. The end of the viewer's hold-down was the first suspect, since the agent and the checker time it apart.

## What the history shows

| Second | Event |
|---|---|
| 2.96 | The second move for loss. The budget does not bind, so the viewer gets no claim. |
| 3.03 | It falls asleep, with its clock stopped. |
| 14.96 | Its hold-down of 12 s ends, by the filter's rules. A join is no try, so it has no strike. |
| 15.02 | It wakes, and asks for no channel. The link is cut at 15.2. |
| 16.09 to 20.09 | It reports about 200 Mbit/s and no loss each second. Only the report of 18.09 is held up. |
| 20.09 | From here the checker counts it as measured, since its sleep has left the last six reports. |
| 20.441 | Record 953 gives the room away. |
| 20.455 | Record 954 has the viewer in `new_claims`. No record since the wake has named it. |
| 23.60 | It is raised to 9,000. |

So the hold-down was a wrong guess, and the loss only explains why the viewer was below its goal without a claim. The planner made the claim with the first digest that showed the goal, 14 ms too late.
Two reports at that rate show a goal, and the site's other claims came about every half second, in step with its digests. Had the agent counted the report of 17.09, it and that of 19.09 would have made the claim by 19.5.
So it seems to have counted nothing before 19.09, which is 4 s after the wake.

## The likely cause, which is not confirmed

A woken viewer's reports look 12 s old until it has said Hello. The agent rations its calls for a Hello (`wantsResync`), and makes none for such a viewer while its lane is behind.
Here about 26,000 viewers woke at once, and many asked for channels or renewed tickets. The lab's lateness slows their Hellos too. A lost call or Hello would add to that, but the scenario loses only 0.2% of them.
The history holds neither Hellos nor digests, so it cannot tell these apart.

The checker's `Ceilings.isMeasured` goes by the reports that were sent on time, and knows nothing of a clock that is still to be mended.
Whether the agent must mend a crowd's clocks sooner, or the promise should start from the Hello, is undecided. A test needs a lane that stays behind for seconds after a wake.

## How it ended

`OverloadTest.aViewerThatWakesWhileTheLaneIsBehindSoonShowsItsGoal` keeps a lane behind through a wake, and the viewer was then never asked. So the cause exists, though the history cannot prove that it was this run's.

The lane had held back because its own backlog makes reports late. But a socket keeps its order, so a report that is read after one 1.9 s newer was late when it came. Its viewer is now asked at once, with the same 500 calls outstanding as at other times.
Reports that only waited for a paused lane still draw no Hello.

We did not give a claim to a viewer that is heard but not measured. It would refuse others for room that nobody is known to be able to use.
The scenario was not played again on real processes, since one seed in five had shown the finding.
