# A quicker restart

**Problem.** With two million viewers, a restarted controller served after 8 to 11 s. The goal is 3 s, and **it is still missed**.

**Decision.** After 20 to 40 s, a shard saves its snapshot once its log is a quarter of the usual size. Tables are sized before a snapshot fills them.

## Where the time goes

This is one restart on four cores, beside two idle peers, with 36 s of CPU in its profile. It voted after 2 s.

| Part | Share, % |
|---|---|
| The optimising compiler, on no method in particular | 33 |
| Replaying the log | 13 |
| Building ledgers from snapshots | 10 |
| The quick compiler | 8 |
| The first use of the heap's pages | 7 |
| The history; the collector | 4; 3 |

## Measured

A lone controller took 3,000 synthetic sites at the calm rate, and its folder was copied at three moments. Each variant then started from each copy in turn, on four cores of a shared virtual machine, with its disk in memory and no load.
It had no class archive, and its wait of 2 s for unknown peers was taken out. Times are until all shards served.

| Variant | Serves after, s | CPU, s |
|---|---|---|
| Before | 8.7; 9.5; 7.9 | 31; 35; 29 |
| Tables sized beforehand, and no encoding of records that the history does not follow | 7.3; 8.2; 11.0 | 26; 30; 41 |
| **That, and earlier snapshots** | **6.4; 6.2; 5.1** | 23; 23; 18 |
| The row in bold, with the sites' [limits on inlining](starting-a-node.md) | 5.1; 5.6; 5.0 | 17; 19; 16 |
| With the JVM's own trap limits instead | 6.1; 6.3; 6.0 | 22; 23; 22 |
| With one optimising thread instead | 6.7; 7.8; 7.3 | 24; 28; 27 |
| With all three | 4.0; 5.0; 4.8 | 14; 17; 16 |
| With the quick compiler alone | 3.6; 4.4; 4.1 | 11; 13; 12 |

Sizing won two pairs of three, so its gain is not proved. Earlier snapshots cost 25% more bytes written and 1% more CPU, in one pair of 90 s. A burst saves no more often than before.
Less inlining was left out, because its cost in a burst was not measured, and a controller would pay that for weeks.

## A wrong start

My first rig restarted one of three controllers from the same old folder again and again. From the second time on its peers had apparently dropped the entries that it lacked, since its profile showed snapshots and no replay at all.

## What is left

The JVM takes 1.2 to 2 s before the first vote, and compiling takes two fifths of the CPU. Even with no optimising compiler the goal is missed on four cores, so it needs code that is kept from an earlier run, which JDK 17 cannot do.
Building a site's ledger only when it is first needed would gain nothing, since every site writes several times a second.
