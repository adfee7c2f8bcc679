# Keeping a backlog at the sites

**Problem.** At [full size](the-chain-at-full-size.md) the controllers stored about 45,000 records a second against a burst of 84,000. Sites went on planning, up to 256 records each, so storing took 10 s and more.
No report lasts that long, so owners planned without measurements, and lowered viewers that could have shared a higher group. Openings queued behind the same backlog. One run had 1,295 `priority` findings and 141 of `durable`.

I had taken all the findings for the burst's. The first ones came 3 to 12 s after the cut, well before it, and one record had been stored in 42 ms.
Three thousand cuts had stalled the log for 2.5 s. The leader announced its slowest commit of late, so owners left out reports during the stall and for 2 s after it.
I had also written that the simulation could not show this. It can, with 667 viewers a site, a binding budget, 25 requests a second and stalls of 2.8 s: two seeds of three failed.

**Decision.** There are three changes.

- **A leader expects harm only after two slow commits in a row** (`CommitTimes`). A record that expires is merely planned again, while a report that is left out can cost a viewer its tier.
- **Behind a busy controller, an owner has a window.** It may have 4 records unstored, and one more for each 128 viewers, if they wait 400 ms; and fewer in proportion if they wait longer. By Little's law the fleet's 27,000 then wait 0.5 s at 45,000 a second, and 1 s at 10,000. The rest waits as requests, in the order of priority.
- **The history waits for up to 30 s while a shard is busy,** and so does the merging of its files. It took 13 to 35% of a saturated controller's CPU.

| Simulated, three seeds each; seeds with findings | Before | After |
|---|---|---|
| Three stalls of 2.8 s | 2 | 0 |
| Five stalls of 1.5 s; syncs of 0.3 s for 20 s | 0 | 0 |
| Syncs of 1.5 s for 20 s | 3 | 3 |

## What lost

- **Judging slowness by a site's own last two rounds** (`0f80d11c`) ended the same findings. But each site had to learn for itself, so behind commits of 5.5 s a first request took three of them.
- **A window whatever the cause of the wait** (the same commit) throttled 1,000 joins at a small site behind a path of 300 ms. Behind controllers that are paused nine tenths of the time, it took joins' p99 from 5-9 s to 11-13. Holding back helps only if the queue is of our own making.
- **JDK 25's generational ZGC** took 23 core-seconds of a run against 23 for JDK 17's, on one of the three controllers. **G1 with huge pages** took 35, and paused for 74 ms at the median. I had expected huge pages to quicken the shards, whose profile is flat and full of cache misses, and they took 107 core-seconds against 110.
- **[Judging an aged record again](judging-an-aged-record-again.md)** lost a second time (`0d500205`, applied again). With syncs of 1.5 and 1.8 s, four of six seeds still had findings. Of 186 failed judgements, 85 were of viewers that the newest survey left out, and 58 of moves for a link that had swung back.

## What is left

If storing takes over about 3 s for a long time, no report outlasts it, and a request can still lower a viewer that had room to rise. Refusing each such request would keep the letter of the promise, and cost viewers far more. [A third attempt](storing-while-starved.md#storing-that-outlasts-every-report) ended it.
