# The log's links

**Problem.** Two surviving controllers that were in touch, had leaders and had packets to spare [committed nothing, for good](a-swamped-controller.md). We had blamed the sites' questions, copies and dials, and had made those quieter, to no avail. Nobody had looked at the links between the controllers.

**The question for separate machines** was what those links do. We counted every kind of message at each controller once a second, and read `ss -ti` every two. The rest was as before: 5,600 synthetic sites on 20 machines, three controllers of 8 cores, 20 ms and an MTU of 1,500. One controller is killed amid a burst, and another is paused for 4 s, 16 s later.

## What it showed

1. **The machines' TCP was BBR,** as on many clouds. BBR allows twice what the path holds at its shortest round trip, which was 1 to 3 ms. The sites' datagrams queued in the same tunnel, and made that 50 to 700 ms. So a link carried 1.5 to 2 MB a second without losing a packet, and had up to 1.8 MB unsent *before any fault*.
2. **Followers passed sites' repeats on to the leader, on the link that carries their answers.** Once stores were late, every site's unstored steps outgrew a datagram, and came again whole each second. That was 33 MB a second at one survivor, and it passed on 3 to 7. The link's queue reached its limit of 32 MiB, with 3 MB more in the kernel. Votes and acknowledgements waited behind that, or were dropped.

So nothing could commit until the repeats ended, and they could not end until something committed.

## What was tried

Each row is one run. In all four, hosts took 20 to 60% of one or both survivors' cores, which differed more between runs than the builds did. So read only whether it recovers.

| Build | Longest queue for a peer | After the kill | After the pause |
|---|---|---|---|
| Before | 33.6 MB | Never recovered | Never recovered |
| Reno for all of the controllers' sockets, by `sysctl` | 1.2 MB | Medians of up to 3.8 s, for 8 s | Up to 4.8 s, for 7 s |
| **Reno and a low mark for their own links, and appends that give way** | 2 MB, and 8 MB for a starved follower | Up to 7.1 s, for 13 s | Up to 11.5 s, for 17 s |
| That, and [whole repeats that wait for a slow log](unlanded/patient-whole-repeats.patch) | 2.3 MB | Up to 0.6 s | Up to 14.5 s, for 17 s |

## The decision

- **A link between controllers uses Reno.** It gives way to loss, and not to a queue that others have made. Every Linux has it and by default lets any user choose it, which is not so for CUBIC. Where that is refused, the link opens with a warning; [a tester](testers/links-between-controllers.md) found that at first it did not. This alone ended the collapse.
- **A follower drops a large append that it would pass on while 256 KiB wait for the leader.** Its site repeats it. Claims, declarations and appends that fit a datagram always pass. The runs above dropped small ones too, but `BadSiteTest` then showed drops that one site's flood had caused, which could have hit its neighbours. The kernel keeps at most 128 KiB unsent, so that the backlog is where the follower can see it. This gained nothing that we could measure beside Reno. It is kept because it bounds what stands ahead of a vote on any path, whatever makes that slow.
- The patient repeats are not kept. Whole repeats stayed at 5 MB a second after the pause, since a shard without a leader names no commit time to wait for.
- A link of its own for passed-on appends was not built. It would have had the same bound, and a third more links.

With these, five million viewers on six controllers [survived the loss of a data centre](where-the-time-goes.md#with-the-logs-links-mended).

## What is left

After the pause the links had windows of 7 to 30 segments at round trips of 100 to 300 ms, while each survivor answered 20,000 to 28,000 questions a second. One TCP connection gets a small share beside that, so recovery is slow. It needs a network that serves the controllers' own packets first, or fewer sites for each controller.
