# Ports tables from the centre

## The problem

Each forwarder read its viewers' ports from a file. A pilot of three sites showed what that means at 3,000: as many files, to be exported, copied and checked whenever a subscriber moves. The fleet has 2 million rows.

## Where a table could live

| Option | Judgement |
|---|---|
| In the settings | They are one value, which every change rewrites and every controller parses. Each priority override would rewrite over 20 MB. Not built. |
| Only in tickets | A ticket can name a port, but an IGMP box has no ticket until the table gives it one, and a subscriber who moves would need a new one. Not built. |
| In the site's ledger | Every opening, snapshot and takeover would carry it, and a forwarder of 0.5.0 applies that ledger with its own code. Not built. |
| In files beside the controllers, with a hash in the log | No heap at all, but a second kind of replication, with its own repair. Not built. |
| Beside the ledger in the site's shard, as compressed bytes | Chosen. It gets the shard's commits, snapshots and moves for nothing, and no shard's thread ever unpacks it. |

Shard, agents and forwarder each keep the highest version that they have seen. An agent sends its copy first on every link to its forwarder, and a controller sends its own no later than a grant. So a forwarder with an empty disk has its ports before it has a ledger, and takes no picture away.

Versions go on from the controllers' generation. That gives one rule for a restore: a site may hand back a table whose version is above the stored one and below the generation. An upload after the restore is above it, so no site can overwrite that. Putting the tables in the backup would have made it some 30 MB, and older than the sites' copies.

## Who reads and who guards

The command reads the file and sends each site packed, because reading 2 million rows takes 750 MB. The controller unpacks one site at a time, to check it and compare it with the stored table. CSV sent to the API goes through the same reader, and is limited to 16 MiB for that reason.

The guard against a failed export is at the centre, where it can answer the operator, and a write names the version that it was checked against. Guarding again in the forwarder was dropped: a site that was cut off during an allowed removal would refuse every later table. The forwarder guards only its first start without a file, of which the centre knows nothing.

## Figures

`tools/time_ports.py` ran three controllers and the command on three cores of a busy machine, with disks in memory. The table had 3,000 sites of 667 lines, in random order, with random ten-digit viewers and every column (87 MB). Budgets were declared throughout, to time the shards' commits. No viewers were joining, so joins themselves were not timed.

| | Took | Commits, p50 | p99 | Longest |
|---|---|---|---|---|
| At rest | | 6 ms | 13 ms | 58 ms |
| The command, every row new, three runs | 29.4, 31.3, 29.9 s | 7, 5, 4 | 20, 17, 13 | 44, 41, 41 |
| The command, no change | 23.2 s | 4 | 13 | 31 |
| CSV to the API, one site | 0.2 s | 8 | 28 | 28 |
| CSV to the API, 500 sites | 5.2 s | 5 | 15 | 99 |

A controller's live heap went from 73 to 99 MB. The guess had been 9 MB, but random numbers do not compress. Columns of differences might halve it, and were not tried. The command spends 11 s in the table reader, spread over many small checks, and 3 s packing. No viewer waits for that, so it was left.

## What went wrong

Sending the table first was not enough for a switch's driver. That plane looked at its ports once a second, so after an old or empty disk its first whole order had the old ports or none. `CarriedPortsTest` found it. It now looks again when its first ledger comes.
