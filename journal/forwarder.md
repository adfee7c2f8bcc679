# The forwarder

## The problem

Every join and every move waits for the forwarder to save it. It must take 84,000 changes a second for 2 million viewers, never deliver
what a crash could take back, and bound its log without stopping a site.

## Decisions

**One log for all sites.** Threads own sites, but share a log, so one sync serves everything that is waiting, and the number of threads
can change between starts.

**Snapshots are log entries.** A whole table is just an install with a snapshot. To compact, each thread appends its sites' tables,
64 KiB at a time, and the older files are then dropped. There is no second format, no moment at which all sites stop, and recovery is the
code that every start runs. A record whose snapshot has been dropped is skipped, since a later snapshot covers it; for that to be safe, a
site's first entry is always whole.

**A damaged log is set aside whole.** What precedes the damage is a true table, but may be hours old and under an old budget. An empty
one is mended by the agent in the same way, and misleads nobody meanwhile.

**Handoffs live only here**, for 1 s of the promised 2, which leaves a second for a late timer. A viewer that is moved again during one is
swapped, because a chain of handoffs would keep it in two groups for longer.

## The bug: a stall that never ended

An install is checked against those still on their way to the disk. The first version kept one ledger per site, and checked each new
record together with all the unsaved ones. That is nearly free while there are none or one, and we assumed that there always would be.

`ForwarderBenchmark` (3,000 sites of 667 viewers, one TLS link, fsync on) showed otherwise. After one stall each install cost more, which
made the queue longer, which made each install cost more.

| 84,000 changes a second | Time to confirm, p50 | p99 | Cores |
|---|---|---|---|
| Check all unsaved records again (`9b27b29`) | 7,739 ms | 73,552 ms | 2.79 |
| Past 12 unsaved records, a copy of the ledger runs ahead (`aaf49f9`) | 2.2 ms | 28 ms | 0.86 |

These are single runs on a 32-core machine with a load average of 35 to 77, so the tails are mostly the machine's. At 11,000 changes a
second the first version showed nothing wrong (1.5 ms, 10 ms, 0.40 cores). A permanent second ledger would have been simpler, but would
double the tables, and the whole heap was 269 MB. What remains in the profile is cache misses in the per-site hash tables.

To repeat it, after `./mvnw -Dquick -DskipTests package`:

```sh
java @cli/src/dist/conf/site.options -cp 'site/forwarder/target/test-classes:cli/target/tiercast/lib/*' \
  tv.tiercast.forwarder.ForwarderBenchmark /tmp 3000 84000 20
```
