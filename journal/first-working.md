# The first working version

Tag `first-working`, commit `9187fbc`. All later speed is measured against it; the alternating runs are in
[the manual](runs-of-0.2.0.md#against-the-first-working-version). It already has fast succession, TLS and tickets.

`tiercast run scenarios/storm.yaml`: 60 sites, 39,957 viewers, 10 ms round trip, the deciding controller killed 5 ms after the
cut. One 32-core AMD EPYC virtual machine, JDK 17, busy with other work (load average 58 to 80), the run given scheduling priority.

| Links | Violations | Time-to-fit p50 / p99 / max, ms | Failed controller's sites, p99 | Join p99 | Back at goal |
|---|---|---|---|---|---|
| Synthetic | 0 | 145 / 270 / 293 | 272 | 28 | 10.2 s |
| Phones on `wifi_solis`, tablets on `lte_belgium` | 0 | 119 / 260 / 321 | 260 | 30 | 9.0 s |

The same two runs a minute earlier, without priority, had no violation either, but a p99 of 2,013 and 906 ms.

The largest fleet that it was seen to hold on one machine is 1,500 sites and a million viewers, with a p99 of 315 to 2,660 ms. On 17 separate machines it carried all 2 million viewers
with a p99 time-to-fit of 210 ms and no fault, but broke `priority` 39 times, so it does not hold that size.

## What stood between the first run and the tag

The demo passed the first time that all the parts met (`170c6a5`). The storm did not:

- `fresh`, four times in two runs: a viewer was lowered for its own link although every recent report was ample. A digest made
  before a move described the tier that the viewer had left.
- `priority`, twice: a viewer was lowered where lowering only lower priorities would have made room.

At 3,000 sites a third kind appeared: during a recovery, spare bandwidth went to a low priority while a higher one waited for its wave.
None of the three showed in the demo's 1,800 viewers, which is the argument for checking every run, at every size.
