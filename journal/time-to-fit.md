# Where a storm's time goes

All runs here have 2 million simulated viewers on separate virtual machines, whose speeds vary, with a 10 ms round trip.
Each row is one run, so differences under about 20% mean little. Today's figures are in [the manual](../docs/performance.md).

## One machine is not enough

The plan was to measure on one 32-core machine. With 12 cores given to controllers, the other 20 must carry about 9 cores of agents,
5 of simulated viewers and 2 of forwarders. They queue: generator lag p99 was 20 to 590 ms, and joins took up to 5 s. So the lab
learned to play faults across machines, each host striking its own processes on the runner's clock.

That depends on the machine. A later, faster 32-core one carried it all with a lag of 0.8 ms, while on a third the
lag was still 33 to 60 ms. Separate machines got faster too: unchanged code (`7d3c04c`) that had given 119 to 192 ms with a failed
controller gave 86 to 119 on them. So every comparison below is between runs on the same machines.

## Finding the time

A throwaway patch stamped each site's stages. I expected fan-out, 26,000 datagrams, to dominate. It was about 4 ms. Nearly all the rest
was in the controllers, and most of that was the JIT compiler: in ten storms in a row the median fell from 93 to 40 ms with nothing else changed.
A plan that takes 0.4 ms in a benchmark took 1 to 3 ms, and up to 15, in place.

| Tried, on 13 site machines and controllers on 4-core machines | First storm p50 / p99, ms | Sixth | Join p99 |
|---|---|---|---|
| As it was (`c3d453a`, G1) | 93 / 170 | 38 / 60 | 59 |
| No speculative traps (`PerMethodTrapLimit=0`) | 85 / 112 | 48 / 92 | 57 |
| Quick compiler only | 80 / 129 | 52 / 122 | 122 |
| [Drills](controller-warm-up.md) and ZGC (`593634c`) | 76 / 128 | 43 / 73 | 123 |
| The same, heap touched beforehand | 66 / 109 | 35 / 53 | 53 |
| G1, heap touched beforehand | 83 / 136 | 32 / 51 | 57 |
| Drills, ZGC, touched heap and no speculative traps (kept) | 64 / 100 | 34 / 49 | 38 |

- **Speculative traps.** The optimising compiler leaves out branches that were never taken. A storm takes them, and whole hot methods,
  the report path among them, fall back to the interpreter. Alone the flag looked useless, because the cold planner hid it.
- **First touch.** ZGC's pauses are under a millisecond, yet safepoints took 30 to 150 ms, nearly all of it waiting for threads to arrive.
  Touching the heap first cured it, so the likely cause is the slow first use of a page in a virtual machine. That run had 7,500
  needless changes of a site's controller, and the next had none. A controller now touches its heap in the background.

## The machines matter as much as the code

| Fleet | No fault, p99 | Controller paused, p99 (its own sites) |
|---|---|---|
| 100 site machines of 2 cores; controllers on 4-core machines, which also run the network's tunnels | 123 ms | 322 (385) |
| 20 site machines of 4 cores; controllers held to 4 cores of 8-core machines | 51 ms | 122 (141) |

On the first, the tunnel and the machine's own agent used about 0.7 of each controller's four cores. We did not separate that from
the cost of five times as many links.

## A first try at the failover

Stages of the slowest sites with a controller paused, in ms from the cut (600 sites on one busy machine, three storms):
successor leads at 34 to 63, has planned about 10 later at worst, has committed 4 to 16 after that, and the site has installed at 70 to 93.
No stage waits on a timer but the first.

So I cut the silence that means death from 25-30 ms to 15-20 (`SILENT_TICKS = 3` on `369434c`) and ran the 20-storm pause sweep on
the same machines:

| Silence | All sites p50 / p99 | Failed controller's sites p50 / p99 | Median of the storms' p99 |
|---|---|---|---|
| 25-30 ms (kept; `c729e8b`) | 34 / 122 | 79 / 141 | 94 |
| 15-20 ms | 38 / 103 | 77 / 109 | 96 |

The overall p99 looks better, but that is one slow first storm in the upper row (159 ms); the typical storm did not move. A successor
that starts sooner finds both survivors still busy with their own third of the storm. And the longer wait already gives a false alarm
every minute or two on these machines. It stayed.

## The failover, stage by stage

That was the wrong conclusion: detection was one of five delays in a row, and removing one alone was lost in the noise. A throwaway patch
stamped every hop of a cut on every machine, from the operator's call to the viewer, at full size.

| Found | Cost | Done |
|---|---|---|
| The operator's client asked one controller, and a second after 15 ms. No answer can come that soon, so the wait only ever delayed a cut whose first controller was the dead one | 15 to 17 ms | Ask two at once (`e16abfe`) |
| The leader was missed about 25 ms after its fault | 25 ms | [10 to 15 ms while a cut waits](succession.md#watching-closely) (`7498f57`, like the next four) |
| On losing its leader, a follower applied all its put-off entries in one turn, with the election's messages queued behind them | | They take turns; only the winner finishes at once |
| A new leader spent a round trip on an empty append, to learn where its follower's log ends | Two hops | The vote says so |
| The first declaration that a controller ever took ran in the interpreter | 15.7 ms | Drills go through that path too |
| A restarted controller had its shards back after 3 s, and planned the next storm on cold code | That storm's p99 was 134 ms | [It waits until it is warm](controller-warm-up.md#a-controller-that-has-just-returned) |
| Both survivors stood, and waited out the election | 100 ms, in one storm of 40 | [Settled at once](succession.md#a-split-vote) |
| One link's sender waited for a window that its receiver never announced | 150 to 340 ms, in one kill of twelve | [A larger receive buffer](receive-window.md) |

I had suspected the disks. A sync took 0.2 to 0.5 ms; a hop was slow because its loop was busy with the storm. So hops count, and so does
anything else on those loops: [a cheaper cut](planner-speed.md), and [fewer digest frames](agent-speed.md#fewer-frames).

| p99 on the same machines, one run each, faults from -10 to 28 ms | `7d3c04c` | `53a546f` |
|---|---|---|
| Paused, 20 storms (the failed controller's sites) | 86 (102) | 65 (66) |
| Killed, 20 storms | 116 (168) | 86 (93) |
| Isolated, 12 and 20 storms | 119 (139) | 74 (76) |
| No fault | 36 | 38 |
| A storm inside the burst of channel changes | 78 | 50 |

The other design, [the site as sequencer](site-as-sequencer.md), ran on the same machines and lost.

**The sweep had become too kind.** Its faults ran up to 28 ms after the cut, but a leader now finishes in about 10. Half the storms met no
failure at all, with a p99 of 25 to 45 ms, and diluted the rest. Faults now end at 8 ms, and the manual's figures are from that harder sweep.

## Stalls that are not ours

Some storms and joins are hundreds of milliseconds late with nothing in any log. I blamed TCP, first its 200 ms retransmission timer and then
BBR's pacing. But the kernel's counters showed about as many duplicates received as segments sent again, so nothing had been lost.
`tools/network_gaps.py`, which only sends datagrams, saw the virtual network between the controllers stall at the same moments, for up to
1,007 ms. In a 30-minute run at `5ecff1a`, each of three unprovoked failovers fell in such a gap, and so did the one in the manual's run.
That was true, and it was not everything: [some of the slow storms were ours](receive-window.md).

## Cost

With the wait out of sight, profiles at peak were flat. A controller spends about 30% on being woken and 18% in the planner; an agent 18% on
surveying its viewers and 14% on finding their sessions, both cache misses. Next I would batch the wake-ups of a controller's link threads, as
[the beat](record-pipeline.md#entries-cost-more-than-records) did for its shards.

## Scale-out

Three and six controllers each held 1,750 sites a controller; twelve did not, with a join p99 of 129 ms. One of the twelve machines had
lost 26 s to its host and used a quarter more CPU than the rest. With it replaced, the p99 was 41 ms. A p99 over the fleet is set by the
slowest machine as soon as that serves over 1% of requests, and placement counts shards, not speed. Moving leaders off a slow controller is the next step.
