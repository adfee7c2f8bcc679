# A collapse that does not end

**Problem.** Five million viewers on six controllers rode both bursts of `national-event`, and then lost a data centre. Nothing was stored for the remaining 125 s, and 1.75 million requests were refused. With nothing to store, each survivor took 40,000 to 65,000 packets a second, against 22,000 to 30,000 in calm. The controllers' own messages waited in the same queues.

**The changes below did not end it.** With them agents send much less in that state, and a fleet that has room recovers a little sooner. One that is near its survivors' limit still stayed down, until [the log's links](the-logs-links.md) were mended.

## What fed it

| Remedy for a loss | In a queue | Now |
|---|---|---|
| After 3 s unserved, dial every controller, in case the shard has moved | Each had 12,000 callers in place of 6,000. | After a minute, if a replica answers. |
| Replace a link that has not answered in 3 s | Every link was replaced, again and again. | It gets four late round trips more. |
| Dial again within a second, and give up after one | No dial could succeed, and each cost several packets. | As before. Once in 15 s was [taken out again](#a-longer-path-is-no-queue). |
| Copy late datagrams to the link, and ask on a link that lags | Most of the packets. | No copies, and one question in 4 s. |
| Ask five times a second while a replica answers | That went on with no leader. | About once a second. |

A controller counts as swamped when its answers take 250 ms over twice their shortest time, for two round trips on end. A network that drops packets without queueing them does not set that off.

In `SwampedControllersTest` five controllers lose each other, and a queue grows in front of them. Two working sites cause 584 packets in 8 s, where a segment counts twice and standbys do not rest.

| Their packets behind a queue of | None | 0.8 s | 2 s | 4 s |
|---|---|---|---|---|
| Before | 855 | 1,904 | 1,752 | 1,905 |
| After | 563 | 453 | 442 | 402 |

## On separate machines

The question was whether that ends the collapse. Synthetic sites with standbys ran on 20 machines, 20 ms from three controllers of 8 cores, with an MTU of 1,500. Amid a burst one controller stopped for good, and 16 s later another was paused for 4 s. Each row is one run. In the last three, hosts took up to half of a survivor's cores.

| Sites | Build | Outcome |
|---|---|---|
| 4,000 | Before | A store's median was under 100 ms again 4 s after the pause had ended. |
| 4,000 | After | After 2 s. |
| 5,600 | Before | Stores took 10 to 35 s from the first fault on, and had stopped by the end. |
| 5,600 | After | The same, with 20 to 29 s. |
| 5,600 | That, resting standbys, and doubling gaps between whole repeats on one route | The same. |
| 5,600 | The same gaps over all routes of a term (`unlanded/slower-whole-repeats.patch`) | Nothing was stored for 50 s. |

## What is known of the rest

- In those runs the survivors dropped next to no datagram at a socket, and up to 9,000 packets a second at the tunnel, and an agent still sent about three a second.
- A survivor took 20 to 44 MB a second, against 8 in calm, and its link threads ran for over a core. We took that for appends that had outgrown a datagram and were repeated whole. Slowing those repeats did not help.
- **In the last run packets were not the limit.** The survivors were in touch, had leaders and passed only 30,000 to 50,000 packets a second, yet committed nothing. So something between them does not recover by itself. We have not looked at their links.
- The suspects are three. Relayed appends share a link with the log, and may hold its answers up. A leader that has had no answer for 1 to 5 s forgets how far its follower had come, and sends its entries again. And [a leader no longer resigns](a-starved-voter.md) while that follower has a pulse, so such a state lasts longer.

## A longer path is no queue

The first version kept a silent link for as long as answers came late. A tester moved a real site to an uplink that was 300 ms longer, and whose NAT knew none of its connections. The agent kept its dead links, and refused every request as cut off for 45 s.
A link now has its usual 3 s and four of those late round trips.

With 420 ms of queue on a site's own line, all three controllers passed for swamped, and the rarer questions made a link's cut wait up to 0.45 s for its lease, in place of 0.09. Questions are now thinned only once a round trip outlasts the lease.

A swamped controller was also dialled only once in 15 s. Behind 300 ms of queue on a site's own line, one second of failed dials then cut that site off for 17 s. The rule is gone, since few links are replaced in a swamp any more, and a caller's patience doubles anyway.
[The tester](testers/swamped-controllers.md) found all three before they were released.

A second tester blocked UDP behind a path that had grown by 300 ms. The late answers on the link kept the controller swamped, which forbade copies, so the site stayed cut off for all 36 s that were watched. Copies are now held back only behind a round trip of over a second. Above that, blocked datagrams are still noticed only after about a minute, by reading.
