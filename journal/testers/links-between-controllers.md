# Links between controllers

A model that had written none of this code tested the change that [keeps the log's links moving](../a-swamped-controller.md), and this is its report. Each case ran once, on three real controllers and three shared cores, with data in memory. No time is judged.

## Find

In the first version, a kernel that refused the choice of congestion control left the controllers with no link at all, and the cluster never became ready. An administrator can cause that by leaving `reno` out of `tcp_allowed_congestion_control`. The refusal was made by a preloaded library. The option only tunes a link, so its failure should be passed over.

## What held

- Controllers that ran as `nobody` had `reno` on all 60 sockets between them.
- A peer with a controller's certificate closed or reset 300 connections just after the handshake. The controller logged three lines, and stayed ready.
- A site of 30,000 viewers could not reach its leader for 47 s. It opened twice through a follower, with 1.1 MB each time. The second opening came 8 s after an emptied controller had taken a snapshot of 1.8 MB. A cut then fitted, and no promise was broken.

## Not reached

On loopback no link ever had 256 KiB waiting, so no append was dropped. By reading, a snapshot fills its link to that same mark. A follower that sends one to another shard's leader, on the same lane, so drops most of that shard's relayed appends until it is done.
