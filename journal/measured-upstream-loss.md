# Upstream loss is measured, not voted on

## The problem

A player sees only the end of its path. Up to 0.5.0 the agent decided whose a loss was by a vote: what three viewers, and three in four, lost together came from upstream.
[That design](shared-loss-is-an-amount.md) was patched many times, and two patches had to be undone. It ended with four known issues, and a pilot added a fifth: two sites behind one overfull aggregation link, where `why` blamed perfect lines.

No vote can be right. Four lines that all overflow alike, and a feed that loses as much, give the same reports. And viewers that report seldom have measured different seconds, so they cannot be compared.

A throwaway trial lost single packets in simulation, and took what the site itself had missed off each report:

| Loss | The vote | Subtraction |
|---|---|---|
| 0.3% upstream, reports every 3 s | 95% of viewers blamed | none |
| 0.5 to 4% upstream, likewise | 80% blamed | none |
| 3% upstream, two viewers | all blamed | none |
| 3% on a line, and 3% upstream | never found | always |
| 10% on every line | never found | always |

It had no counter in the forwarder, so its cost was unknown.

## The design

- **The forwarder counts with the receiver's own `PacketReader`**, which moved to the protocol module. Bare MPEG-TS undercounts long bursts, but both ends undercount alike, so the difference is still right. Repeated datagrams and straddling packets came for free.
- Every 100 ms it sends each lossy group's share over the last 1.1 s. That is the shortest window that holds any viewer's second. An empty message says "no loss", so silence means "unknown".
- **The agent subtracts when it surveys**, not when a report arrives. A report can overtake its figure, and a lone report would then be blamed at the start of every loss. Such a report waits for the next survey.
- It takes the worst figure from 0.25 s before the report's date to 1.5 s after, since late reports are dated early. A report within a quarter of that is read as lossless.
- A report from around a move may be of the former group, so the site's worst group counts for it. Remembering former groups would have cost two more cells a viewer, and failed at two moves in a window.
- Surveys and requests look the figures up in the same way, and keep nothing between them. That ended the bug in which a request cleared the doubt.

`LossCensus`, `LossWitnesses`, `SharedLoss`, the survey's first pass, the wait for witnesses, and the note of loss before a raise are gone.

**One piece of the old doubt stays.** While a site is over its reading or cut off, loss moves nobody. That is knowledge and no vote. It covers forwarders that measure nothing, and keeps a known cut from starting hold-downs. A silent forwarder uses the same period.

**Without figures, all loss is the viewer's own**, and `why` says that it cannot tell. Keeping the vote for such forwarders would have kept all its bugs. Ignoring their loss would have left a paced viewer on a narrow line for good.
That was listed as an open bug for a while, but it has no fix. A channel's viewers behind one bad splitter, and the same viewers on a lossy feed, give an agent without figures the same input, and only the first should be moved. The vote was the attempt to guess, and it failed as the table above shows. The manual states the limit.

## What the counter costs

A datagram of 1,316 bytes must be copied once, and seven headers read. At 10 GB/s that floor is about 130 ns, and 1 Gbit/s is 95,000 datagrams a second.
`LossMeterBenchmark` sent 500 groups at 2.0 to 2.6 Gbit/s, which is all that one sender could do, on three shared cores of an AMD EPYC. Each run found exactly the 1% that was left out, and skipped nothing.

| Nanoseconds a datagram | The reader | The kernel, more than with no ring |
|---|---|---|
| Bare, seven runs | 523 to 820 | 370 to 890 |
| RTP copied whole, four runs | 358 to 436 | 350 to 1,060 |
| RTP cut after its first packet, three runs | 169 to 214 | 250 to 750 |

The kernel's figure is a difference between noisy runs. Bare streams cost about 12% of a core for each Gbit/s, which is ten times the floor. I did not profile the rest; the reader copies each datagram again, and takes two checksums of it.

| Option | Verdict |
|---|---|
| One `recv` a packet, as for key frames | Not built. It adds a system call to each packet. |
| Count in the kernel, with eBPF | Not built. It would be nearest the floor, but needs `CAP_BPF`, and a second copy of the counting rules in hand-assembled code. |
| Sample groups in turns | Not built. An estimate cannot be subtracted from one second's report: three lost packets in that second are either seen or not. |
| **A ring of shared memory, every packet** | Chosen. It takes 32 MiB a site. If the reader falls behind, it skips to the present and forgets its counters, so overload turns into sampling, and never into false loss. |

## The wrong guess: that nobody need be lowered

With subtraction alone, the pilot's `why` was right and its pictures were worse. The vote's false blame had been shedding load. Six paced viewers asked for 33.6 Mbit/s of a hidden 20, for two minutes. These are single runs.

| Rule for a paced viewer under upstream loss | Dropped by the link | |
|---|---|---|
| 0.5.0 | 11% | Five lines were blamed. Holds of 200 s then kept the link nearly clean. |
| Lower if every report loses over a quarter, as before | not counted | After 30 s one viewer had moved, and 28.7 Mbit/s was still asked for. |
| The same over 5%, or over 2% just after a raise | 17% | A full queue drops unevenly, so one good second saved each try. |
| **The same limits, judged by the forwarder's last 3.6 s** | 15% | Tries fail, and back off. One burst lowers nobody, which a lone report could not promise. |

So 0.5.0 still drops less there, and I did not close that gap. Loss under 5% that no raise brought still moves nobody. The right cure is a budget, which the alarm asks for.
Inferring one from what arrives would keep priorities too, but it would park viewers on a guess, and was not built. Release 0.8.0 [does so](inferring-a-reading.md).

**No trial is offered while a stream overflows, whoever's loss it is.** That is why an overflow after a raise needs no note of what went before, and why a restart forgets nothing.
Release 0.5.0 raised such a viewer if the loss was older than its last raise. That gained it nothing: at 3%, 6,000 kbit/s has 17 loss events a second, and scores below every lower tier. Under 2% it is raised as before.

Another wrong guess was to ask for 2% of *own* loss before calling a report an overflow. A line that lost 3% under a feed's 3% then hovered at that limit, and its reports were never all of one kind. Any own loss in an overflow now counts.

`tiercast compare` with seed 101 gave the same figures before and after, to the last digit, in `evening`, `dip`, `flapping` and `half-need`. It has no upstream loss, so that shows only that viewers' own loss is handled as before.

## The lab

Byte counters see no packets, so the lab's `upstream_loss` event tells them what to report. The checker still reads the viewers' raw reports, and never the forwarder's figure.
I first thought that the site's own knowledge covered a scenario's cuts. `SlowPathTest` showed otherwise: a declared cut that takes seconds to arrive drops packets meanwhile, and only the vote had excused those. So the lab also shows the forwarder what its uplink drops.
`UpstreamLossRunTest` gives a cluster the same reports twice, once as a feed's loss and once as every line's.
