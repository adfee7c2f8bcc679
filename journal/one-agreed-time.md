# One agreed time

A controller had three ideas of the time, each with its own way to outvote a clock: one for dates, one for durations, and one for agents and the log. Each fix for a wrong clock had mended one of them. Some code used the machine's clock besides.

## The design

`ClusterClock.commonMs` is the time. It is the middle clock while there is a majority. Otherwise it is the time last agreed, counted on by the monotonic clock, and only two settled clocks on the same side of it can move it.

- A duration counts from it. Only where no time was ever agreed does the fastest clock count, so that nothing ends early.
- `likeliestMs` is a copy of it that takes no lock. Its own voting is deleted.
- An expiry or a planned start still needs a second clock to be heard. Of two that differ, the kept time decides.
- A ticket is issued only while some clock shows that time, since a machine's sleep can stop the monotonic one.
- A cluster that has shrunk to one controller forgets the kept time, or its clock could never be set.

## What was weighed

A first draft added two more methods, one for durations and one for agents. It still held the kept time within the range of the clocks that are heard, so a fast controller that had been paused or cut off for 5 s went by its own.

Always preferring the kept time is wrong after a sleep, and preferring the machine's clock is wrong after a step. A lone controller cannot tell the two apart. We take the kept time, because the shard's leader lengthens a cut that is too short, and nothing shortens one that is too long.

## Cost

A controller that hears no other, and whose clock is over 5 s from the time last agreed, answers 503 for tickets. It used to issue them with wrong dates. When all clocks are stepped together, dates follow about 2 s later.

## What is left

Two cases of timed budgets [are open, after a failed fix](bugs/expiry-dated-by-a-doubtful-clock.md).
