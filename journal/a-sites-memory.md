# One site's memory

One site's agent and forwarder took 620 MB in 0.3.0, though each holds only 11 to 16 MB of objects. Their options were chosen for hundreds of sites: a concurrent collector
fills whatever it is allowed with garbage, and both compilers keep code, profiles and arenas. The goal was 256 MB with no pause of the collector on a cut's path.

All figures are proportional set sizes, in MB, for a site of 667 viewers in the lab, after the rehearsal and with the class archive. Each is one run on an 8-core VM.

| Options | Agent + forwarder | |
|---|---|---|
| Shenandoah, both compilers, a first `HeapLimit` | 198 + 202; 196 + 177 | |
| The same, the quick compiler alone | 162 + 148; 161 + 148 | Half the CPU at the start, and [a cut as fast](rehearsing-a-cut.md) |
| Also a limit from the first second, a smaller archive and a cheaper rehearsal | 116 + 106; 117 + 108 | |
| The same without rehearsals | 96 + 80 | The first cut takes 36 ms |
| The serial collector, `-Xms64m -Xmn8m` | 84 + 78 | A third less CPU, but pauses of 1.5 ms, and 30 to 50 for a full collection |

On 4-core site machines the third row gave 108 for the forwarder and 116 to 157 for an agent, because a slow collection let the rehearsal grow the heap for good. With a rehearsal that rests, and
spikes given back, **the kept options gave 93 to 100 and 95 to 102, so 190 to 202 for the pair** (three runs on two machines, one of 340 s). The collector's pauses were 0.2 ms, and 0.6 at most.
Three processes shared the archive's pages there; two alone would each count about 4 MB more.

The serial collector reaches the floor of 160, but the rehearsals' garbage
would bring it a full collection now and then, and the goal rules that out. An operator who prefers the memory can name it in `TIERCAST_JAVA_OPTS`.
Oracle's builds have no Shenandoah, so the launcher gives them ZGC, under which an idle forwarder took 182 MB against 108.

## Keeping a concurrent collector small

`HeapLimit` asks for a concurrent collection once the heap has 10 MB more than the last one left, and allows four more for each megabyte above 32. A rehearsal rests while the heap is over that limit.

`SoftMaxHeapSize` should have done this. With a fixed 48 MB, ZGC collected without a break. Shenandoah on JDK 17 did the same at 40 MB, reporting no free space with 11 MB in use; it seems to subtract a reserve that
is a share of the *hard* limit. Never giving memory back, to keep pages warm, made every spike at the start permanent, so only the first 36 MB are kept.

Small things: `MALLOC_ARENA_MAX=1` saved 4 MB and was left out. One archive for all nodes cost each site's process about 15 MB, so sites have their own. The JVM moves an archive to a random address by default,
which copies it into each process. We turn that off, and so give up a random address for class data.

## Why large nodes have other options

For 15 minutes every agent ran under Shenandoah. With 60 sites a process it was clearly worse than ZGC (two runs each):

| | Cold start, s | Agents' cores | Forwarders' cores |
|---|---|---|---|
| Shenandoah | 15.6, 15.7 | 1.15, 1.24 | 0.58, 0.62 |
| ZGC | 10.2, 13.3 | 0.95, 0.97 | 0.47, 0.48 |

The launcher must choose before it knows a node's sites. The manual has always told large nodes to set `-Xms`, so that selects `large-site.options`, and those who followed it keep ZGC and both compilers.
A large node without it works too: one agent with 120 sites and 80,000 viewers started in 18 s, grew to 600 MB, and told its first storm in 12 ms. But that one run also had 110 takeovers of a site, which we did not trace.

A large node collects every 30 s, where 0.3.0 did every 15. That follows from the cost of one collection, and was not timed by itself.

## What replaced this

Shenandoah's lock [hung nodes that had real-time threads](real-time-and-spinning.md). Small nodes now have the serial collector, and `HeapLimit` is gone.
