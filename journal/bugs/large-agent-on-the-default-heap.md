# An agent with many sites and the default heap stalls

**Found by** the project's own records, from [one run with 110 takeovers](../a-sites-memory.md#why-large-nodes-have-other-options). It is [fixed for many sites](#traced), and open for a few very large ones.

**What we tried.** We ran 120 sites and 30,000 viewers, with the four agents on `site.options` and the collector's log on. All eleven processes shared four cores, which was all that we had.

| Seen | |
|---|---|
| Takeovers | Some 60 sites passed to one agent within five seconds, most because their owner's pulses had stopped. Controllers changed leaders at least five times in the same run, so starvation explains it as well as the heap does. |
| Degenerated or full collections, failed allocations | None. So the heap does not run out, and `HeapLimit` does not start too late. |
| The longest safepoint | 128 to 168 ms in each agent. That is enough to be late, but not to be replaced. |
| Giving memory back | It followed the collections, and took up to 314 ms in the last ones. |

**A lead.** `HeapLimit` collects through `System.gc()`, after which Shenandoah gives back the empty regions above 36 MB. A large node then takes those pages again in every cycle, and [a page's first use is slow in a virtual machine](../controller-gc.md). `-XX:-ShenandoahUncommit` would test that. We did not change it: it would make every small site's spike at the start permanent, and a starved run cannot show that it helps. It needs a machine with idle cores and 80,000 viewers.

The other parts were not attempted: the restarted agent's 1.8 s, the follower in a cold start, and dials at 6,000 links.

**Under the serial collector,** which has replaced Shenandoah and `HeapLimit`, I ran 80,000 viewers at 120 sites with no options, a standby, and one cut of every site. There was no takeover, and the owner's longest collection took 244 ms.
One request took 3.3 s, but everything shared four cores and the load's generator ran 1.6 s late. So this single run neither shows the stall nor clears the default.

## Traced

The `load` fixer, a model, gave one lane 150 sites and 125,000 viewers, a core of its own and a standby, with no options. In the design's burst it decided about 800 requests a second, and never caught up.
Its collections stopped it for 39 s in some three minutes, and full ones took up to 578 ms, where a standby waits 500. The standby took all 150 sites, and fared no better. The forwarder's longest stop was 87 ms.
With the manual's `-Xms` and no standby, the lane decided about 5,000 a second, and answered a burst twice as steep within 1.3 s.

**Cause.** A small node's options have the serial collector, a young generation of 8 MB and no optimising compiler. The launcher chose them for every agent without `-Xms`, since it cannot know the sites, which may be in a flag, a file or the certificate.

**Fix.** An agent that finds itself with those options and over 30 sites runs the launcher again in its own process, with an `-Xms` for them and its present limit (`LargeNodeOptions`). Counting sites in the launcher would have needed a second reader of all three sources.

**Test.** `LauncherIT.anAgentWithOverThirtySitesTakesTheCollectorThatNeverStopsItForLong`, on a real process. It was not run without the fix, and the burst was not repeated with it.

**Cost.** Such an agent starts a JVM twice, and takes about three times the memory while it has few viewers.

**What is left.** No node knows its audience when it starts, so one with a few very large sites still needs `-Xms`.
