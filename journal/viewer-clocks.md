# Slewed and sleeping clocks

## The problem

Viewers date their messages in the agent's *site time*, which they learn from a Welcome. We had assumed that monotonic
clocks differ by parts per million. They do not: chrony slews one by up to 8.3%, and a device's stands still while it sleeps.
The client of 0.1.0 kept "the later of two estimates", so once it was ahead it stayed ahead. With that client's jar against
a real agent, and its clock shifted by hand:

| | Agent of 0.1.0 | Now |
|---|---|---|
| 300 ms ahead: datagrams in 4 s | 63,503 | 6 |
| First channel change after 40 s of sleep | refused, `TOO_OLD` | admitted in 24 ms |

## What we chose

Clients in the field cannot be changed, and they start afresh only when the `clock_id` changes. So ten low bits of that id
now count one viewer's *readings* of the clock (`ClockSync`). A viewer that is ahead is asked for a Hello and welcomed under
the next reading. A request under an earlier reading is refused as `AGENT_CHANGED`, which every client answers by asking again.

We thought through three other ways, and built none:

- **A per-viewer offset in the agent.** A stamp that is ahead gives only a lower bound on the lead, and `fresh` needs an upper one.
- **Site time follows the viewers.** One ticket could then age everybody's measurements.
- **A gate at 4.55 s**, to allow for the agent's own slow clock always. Every slow commit would pay with a mend. Instead a
  viewer that was lately seen ahead has its reports dated 417 ms earlier; a slow agent makes all its viewers look ahead.

A lead can hide behind a delay, so a report is also dated earlier by a twelfth of the time since its viewer was last seen in step.

## A wrong guess: a new reading for every late viewer

At first (1679d86) a report over a second late also led to a new reading, and every report drew an Identify until the viewer
had taken it. But congestion makes reports late too. In an overloaded run on two cores, each request then needed three round
trips of several seconds, and was often overtaken by the next reading. Backing off the recalls (10c8ef8) was not enough. Now
(b6db833) a late viewer is only asked for a Hello, since any client sets its estimate *forward*. It gets a new reading once,
when it looks prompt again after ten seconds or more, because that is also what a lead catching up with a delay looks like.

## The same fault elsewhere

Controllers kept the highest offset that they had seen to a site's clock, and let it decay by 0.1%. After a slew of a second
they would have taken every digest for stale for a quarter of an hour. Agents did the same with the forwarder's clock.

With an agent's sleep added to 119 seeds, six broke `fresh`: a record had waited in the socket, and was within its deadline
on a clock that had stood still. Agents and forwarders now compare the wall clock with the monotonic one, and void deadlines
when it has run ahead (`SleepWatch`); 299 seeds then passed. Adding the gap to site time would have been neater, but a wall
clock that is merely set forward would then look like a silence of every peer.

We had thought that viewers would show the sleep by being ahead. A later seed made their reports as late as the sleep was long,
and they looked prompt. So after a sleep no report counts until its viewer has taken a new reading.

## Still open

- A client that is not told of a sleep, and meets a *new* agent within a second of waking, dates its last measurement anew.
  The agent cannot tell that from a join. `Viewer` and the examples notice sleeps; the client of 0.1.0 does not.
- A sleep that stops the wall clock too [is now noticed](bugs/sleep-stops-the-wall-clock-too.md), but not for records already in a socket.
- The checker dates deliveries by the forwarder's clock, so no seed slews or stops that one.

## Two attempts that came before Ticks

- A clock that gains just as fast as its path slows shows no change of lateness. We had thought that it hides a second at most, but both can grow for as long as the slew lasts.
  We tried dating every report earlier by a twelfth of the time since its viewer was told the clock, up to a second. That passes the tests of clocks and slow paths, but takes a second of every viewer's window, and covers only the first 12 s.
  A true bound needs a new reading every 12 s from every viewer, and each reading refuses the request that it overtakes. So it was left out.
- Reports that take 3 s leave 0.9 s of the window, which the allowance for slew uses up between readings. We tried a new reading every 2 s for such viewers. They then stayed measured,
  but that brings back the recalls of the wrong guess above, and fails `aViewerOnACongestedPathIsSeldomAskedForAHello`.

## Late raises after late reports

When a spell of late reports ends, the agent doubts each viewer's clock, and dates its reports ever earlier until it says Hello. Those Hellos were asked for
at the 500 a second meant for viewers that are still congested, so a lane of 30,000 stayed unmeasured for up to a minute. We had blamed shedding. Doubted viewers are now
recalled at the usual 10,000 a second. On `late-reports.yaml` with one agent, one run each, findings of `priority` fell from 2,460 to none.

## A slew behind a steady delay

A report under a second late counted as in step, so a fast clock could eat up a delay of 0.9 s unseen. We had rejected summing the falls in lateness, since jitter makes that sum drift upwards. It drifts far less if rises are taken off again, and if each step counts only up to what a slew could do since the last report: a spike then leaves 88 ms, however often it comes.
Reports are dated earlier by that sum. Past half a second the viewer is asked for a new reading, at the slow pace of late viewers. It fits in spare bits of the viewer's row (`ClockSyncTest`).

A raise that a slow disk delivers late was in the same list, but is no wrong answer. It was accepted in time, and once it is on the disk a restart would deliver it too. Its test now shows that the viewer hears of it only with its delivery.

## Ticks

They end one bug that the attempts above had left open, a clock that gains as its path slows, and narrow the other, of late reports. A report bears `not_before_ms`: a time that the agent told its viewer, plus 12/13 of what the viewer has counted since. The agent answers with a Tick when that is 300 ms behind, which on a quick path is every fourth report. An older client is dated from its reading in the same way, and takes a new one every 10 s. The guesses from lateness are deleted.

It was reverted twice for lack of time to test it. Three tests were red with the first try. One compared a report's fields. The other two demanded a Hello that only an older client still needs, and now demand it of one, and demand of a client with Ticks that it is measured without.

**Tests.** `ClocksTest.aClockThatGainsAsItsPathSlowsHidesNoAge` was seen to fail without Ticks, and `ClockSyncTest.soTheyAreIfTheDelayGrowsWithTheLead` was an expected failure. `PlantedBugTest` now forges both of a report's dates, since one alone no longer plants its bug. The test rig's players count Ticks apart from other datagrams. Its scripted controllers now ignore link states that an old connection delivers after newer ones, which the new random draws had brought out.

**Cost.** The agent sends a datagram for about every fourth report, and for every report that takes over 300 ms. A lane that is behind sends one for every thirteenth. A report is a few bytes longer, and is dated up to 0.4 s early. An older client says Hello every 10 s, and a request that crosses that Hello takes another round trip. If its reports take over 2 s, it is still measured only at times. That is the price of the bound, since it offers no other round trip.

**A test that had passed by luck.** The first commit claimed that reports of 3 s stay measured. On a later base its test failed. Such a report is 3.08 s old when it comes, and leaves the window of 3.9 s before the next one, so the test had only sampled a lucky phase. Ten viewers with spread phases replace it. All stay measured at 2.7 s, and 3 s is an expected failure. A longer window would take time from the decision, which has only 1.1 s of the 5 s rule.

**Seeds.** 300 fresh seeds of six mixes passed. The cost of older clients' Hellos was not measured at full size.

**Clients that take no Ticks.** A second reader, the model `usher`, saw that the cases of sleep and lateness in `ClocksTest` had come to play only new clients. Ten now play both kinds. Two more were tried so, and fail for an older client, since they demand no further Hello or reading for a long time: `aWakeCostsOneHello` and `aViewerThatIsAheadIsWelcomedUnderAnotherClockId`. That is the cost above, so they play only new clients. On real processes, the Java clients of 0.5.0 and 0.6.0 and the Python example of 0.6.0 were lowered and raised within 0.5 s of today's clients, and all 301 requests of each were admitted. A client behind 3 s of delay was lowered after 4 s and raised after 21 s, against 2 s and 10 s. The Python example and the outside check's viewer now take Ticks. The outside check claims nothing of a viewer that has just been welcomed, so a Hello every 10 s would have blinded it.

**Not covered.** A web player's `measured_ms` is its own statement, as before.

**The checker's error that the new random draws found.** In seed 9 of the mix `FALLBACK`, a lowering was stored but never delivered, and the forwarder lost its disk. The opening rightly left the viewer on the tier that it held. The checker takes such a lowering back in a commit of its own, and judged that as a raise without a report. It now judges no raise where the viewer stays on its delivered place, unless the lowering was for its link. `JudgedOpeningsTest.oneMayLeaveAnUnmeasuredViewerWhereItIsThoughALoweringWasStored` fails with the old checker, and shows that a higher tier is still found. This loosens a check, so it needs a second reader.
