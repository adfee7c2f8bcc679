# The forwarder's threads, and its CPU

## The problem

An install passes from its link's loop to its site's lane, to the log's writer, and back the same way. The forwarder took 80-112 ms of CPU a second for 55,000 viewers, against
a floor of 35. The aim was to remove hops, for the sake of both a cut and the CPU. **Little came of it, and the CPU did not fall.**

## The profile

One 4-core virtual machine with 84 sites, in calm, at `08f4b258`. The two lanes took 155 ms a second and the writer 65, over 1,900 wake-ups. Leaving the compilers aside, the kernel had 57% of it.
No method of the forwarder's had over 0.5%. The writer wakes about three times for each sync, two of them for the disk, and pulses and their checks made about 600 wake-ups a second.

Of 2,435 syncs, 2,246 held a viewer's request. So letting the other installs wait for a tick could spare 8% of the syncs at most, and it was not built. Anything more makes joins wait.

## What was tried

Three site hosts ran one variant each, and changed places in each of three runs. Three sites a host were cut each second. The lab's lag at p99 was 13-26 ms, and the hosts differed widely.

| By host | Wake-ups a second | CPU, ms a second | Until the uplink fits, median ms |
|---|---|---|---|
| Two lanes, as now | 1,737; 1,454; 1,838 | 141; 157; 126 | 7.8; 13.8; 5.2 |
| One lane (`--threads 1`) | 1,333; 1,226; 1,089 | 153; 159; 84 | 10.4; 11.0; 7.4 |
| One lane, which also syncs while the disk is quick (`7457fd72`) | 783; 1,000; 649 | 95; 129; 115 | 9.6; 9.0; 17.9 |

**One lane** saves a third of the wake-ups. In `ForwarderBenchmark` it saved a sixth of the CPU, but in a storm one site waits while the lane tells the lab's watcher about another.
The default stays. A forwarder without watchers may well be better off with one lane, but the lab cannot measure that, since it checks the promises by watching.

**Syncing on the lane** took a lone site's sync from 1.37 to 1.17 ms, and its fit from 4.5 to 4.4, in two runs each. In a storm it gained nothing, as readings then wait for other sites' syncs.
A disk that stalled would also stop heartbeats and keep handoffs past their 2 s. It was taken back in `0e0924ff`.

**One timer for all of a loop's pulses** (`b396be15`) was kept. By count it spares 100 wake-ups a second for each pulse link but a loop's first. The fleet was too noisy to show its gain.

## Not built

- **A site on its owner's loop** would remove two hops without serialising a storm. But the monitor or a standby may name a site first, and a saved site must deliver before anyone calls. So sites would have to move between lanes, past
  queued calls and running checkpoints, and one that a checkpoint missed would lose its table. One lane bounds the gain at about a sixth.
- **A second log for fallbacks,** so that none waits for a sync that is under way. It would gain half a sync at most, and only when the disk is busy. Recovery would have to merge two logs, and 0.3.0 could not read them.
  A checkpoint comes once in 16 MiB, and in steps of 64 KiB, but a site of 50,000 is one step of about 1.5 MB.
- **Planning at the forwarder** would remove two of a cut's three hops, or about 1.4 of a lone site's 4.4 ms. But only the agent knows whether the site [may fall back](../docs/planner.md#the-site-fallback), so it would have to keep granting a permit. This is the largest gain that is left.

## Where the CPU stands

Two hosts of 84 sites in calm used 0.53 cores for their forwarders, against 0.42 and 0.45 with 0.3.0. That is one run against two, on noisy hosts, but it is a rise. Its cause was not found.
It is not the JVM's options: at 1,000 installs a second, `ForwarderBenchmark` took 0.24-0.26 cores under G1, under ZGC, and with less inlining alike, and 0.22 with one lane.
Real-time loops may wake for each frame where they used to find several. About a third of the frames that it sends go to the lab's watcher.

## A count must bear the time of its reading

On a Linux bridge and a busy machine, `budget` once fired with no cause. The lane stamped its counters at the start of a tick and read the kernel's 92 ms later, so one second seemed to hold more bytes.
Stamping after the read would only move the error to a stall on the other side. The forwarder now looks at its clock before and after, and reads again, at most twice, if over 10 ms have passed.
