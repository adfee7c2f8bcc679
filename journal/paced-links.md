# Paced links

**Problem.** Openings, grants, catalogs and link states are as large as a site, and each went as one frame on the link that also carries the signs of life.
On a thin path a busy peer then looked dead, in four places: the controller's 10 s of silence, the agent's 3 s, the owner's 3 s, and the site's own test for a cut-off. Every timer that ran out sent another copy.

**Decision.** The backlog stays with the sender, where it can be overtaken. `PacedLink` cuts frames into pieces of 4 KiB, and sends them no faster than the other end acknowledges them.
It is a layer beneath `Link`, so the protocol's messages are unchanged, and the simulator's taps still read whole frames. A simulated world uses it only after `paceLinks`.

- **The window is a time.** It is what was acknowledged in the last round trip and 100 ms. A fixed one cannot serve both ends: 16 KiB is 260 ms at 500 kbit/s, and only 6 Mbit/s behind a round trip of 20 ms.
- **The round trip may rise only on a piece that had little before it.** A minimum over recent samples would creep up by 100 ms with each period of a long transfer, since all its samples include our own queue.
- **An echo that overtakes dates nothing.** A revision counts for an early cut only if its frame is under 500 ms old, and the echo before it was the proof. That holds only while frames keep their order.
- **Nothing is repeated while its link is still carrying it.** A copy through a relay shares the same thin path. A link that has just stalled gets the usual 250 ms, so that a hung leader is left as soon as before. One that has gone on carrying for a while gets up to 2 s, since a lost segment should not cost a second opening.
- **A peer that does not pace gets whole frames.** The greeting is an unknown protobuf field to it. An agent of 0.6.0 must get the topology before it says anything, and only then can it be told to upgrade.

## What we did not do

- **Count bytes as life.** That saves the link, but not the owner, whose summaries still wait.
- **`TCP_NOTSENT_LOWAT`** in place of acknowledgements. By our reading the kernel still fills a segment of up to 64 KiB, and a proxy on the path hides the queue from it.
- **A queue for each site.** A large opening still holds up the other sites of its lane, for as long as the path takes to carry it. Their viewers hear `PENDING`.
- **Delete the allowances for size** in `ChainCourier.patienceMs` and `AgentFeeds`. They also cover the time that the controllers take to store a large step.

## Mistakes on the way

Link states first had the same least window as all else. Three links that each carried them then filled a path of 500 kbit/s with 48 KiB, and a request took over a second. They now start from one piece.
That passed a test which made a single request, but so did a build with no pacing at all. With ten requests it failed. We believe that each link took the others' queues for its round trip, and so they drove each other up. Link states now go by the least round trip that their link has ever had.
Frames that go in turn cannot, since a path that has really grown longer would then choke them. Several lanes that all fill one thin path can therefore still lengthen its queue, by our reading to 2 s at most.

Each frame of the backlog is remembered for up to a second after its last piece has left. The timers first removed the oldest entry, whichever was theirs. A small frame behind the opening had waited only briefly, so its timer freed the opening's entry, and a whole second copy went 30 ms before the first arrived. `ThinPathTest` caught that, and the script on real processes had not.

## Cost

A new link carries its catalog one round trip later. After a quiet spell, more than 16 KiB for one link takes a further round trip for each doubling, much as TCP's own slow start does.
That is on the path of an operator's cut of over a hundred sites in one lane, and of joins behind it. We did not time it. Each 4 KiB costs two frames of 7 bytes.
