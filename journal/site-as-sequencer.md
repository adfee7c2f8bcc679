# The site as sequencer

**Problem.** Fast succession, as first built, gave a p99 time-to-fit of 119 to 192 ms with a controller failing, against a goal of 100. The
design's other way round an election is to have none: each site orders its own records. We built it far enough to run the same storm
(`8f80a8b`, on top of `7d3c04c`), and at the same time [shortened succession](time-to-fit.md#the-failover-stage-by-stage).

## What was built

1. Every message from a site names its *planner* and *backup*: the first two replicas that it hears.
2. The planner proposes the next version, unasked for a cut. It may plan on top of its own open proposals.
3. The site takes the first proposal that fits its sequence, and writes it to all three replicas.
4. With two synced confirmations the site installs it.

A backup plans a cut once the planner has missed its pulses for 10 to 15 ms, or after 35 ms in any case. A request goes to the backup after
twice the usual wait. That commit's copy of this file has the other cases.

It cannot be deployed. It has no change of owner, so two agents can fork a ledger; no log that is read back; no home for a cut-off site's
budget; no fresh reads, membership changes, simulation or model check. Each of those could only add to its times.

## The comparison

The [full fleet](runs-of-0.2.0.md#version-010-on-quicker-machines), on the same machines, with faults from 10 ms before the cut to 28 ms after. Each cell is
one run, p50 / p99 in ms. No run broke a promise.

| | Succession as it was (`7d3c04c`) | Sequencer (`8f80a8b`) | Succession, shortened (`53a546f`; kept) |
|---|---|---|---|
| No fault, 20 storms | 23 / 36 | 31 / 50 | 21 / 38 |
| Paused, 20 storms | 27 / 86 | 33 / 76 | 22 / 65 |
| The paused controller's sites | 61 / 102 | 35 / 78 | 32 / 66 |
| Killed, 20 storms | 28 / 116 | 34 / 171 | 26 / 86 |
| Join or channel change, no fault | | 23 / 30 | 16 / 21 |
| The same at 84,000 a second | 17 / 30 | 29 / 46 | 17 / 29 |

The sequencer does what it promises: a paused controller's sites are hardly slower than the others. But every cut and every join pays a second
round trip, all day, and joins then sit at their goal of 30 ms with nothing to spare. Once succession noticed a failure as soon as the
sequencer's backup did, the election itself cost a few milliseconds on a local network, less than that round trip.

We did not find out why its kill series was so slow. A restarted controller is sent every site's snapshot, and is named planner again 3 to
4 s later while it is still compiling; succession had the second problem too, and [cured it](controller-warm-up.md#a-controller-that-has-just-returned).
With the same cure the sequencer might match its pause row, which is still behind.

**A wrong guess.** I had put the election at about 35 ms, and so thought that only the sequencer could remove it. Some 25 of those were the wait
before anyone acts, which both designs must pay and both can shorten.

It would win where controllers are far from each other, since succession needs them within a few milliseconds.
