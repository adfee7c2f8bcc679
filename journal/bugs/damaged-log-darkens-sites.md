# One bad byte in a forwarder's log darkened all its sites

**Found by** the project's own records. The model tester `record` showed it on real processes.

**How it showed.** A forwarder of four sites restarted with one flipped byte in its log while its agent was paused. All twelve viewers were in no group.

**Cause.** All sites share one log, with one checksum for each write. A write that fails its checksum cannot say whose entries it held, so any table might have lost its last cut, and the forwarder dropped them all.

**Fix.** The log repeats a *register*: for each site, a checksum of its entries since its last whole one. After damage, `TableSalvage` reads what it can, the damaged writes included, and keeps each site whose entries match a register that follows the damage. A new log begins with those tables.
A log that has rested for 2 s ends with a register in a write of its own. Before, a bad byte in the last install passed for a torn write and brought back the table before it, however long ago that had been confirmed.

| Weighed on paper | Why not |
|---|---|
| Skip the damaged write, and keep each site whose versions still follow on | A site whose *last* entry was lost would deliver its old table above its budget. |
| A log for each site | One sync would no longer serve all sites. |
| A checksum in each entry | It shows which entries are good, but not whose are missing. |

**Cost.** Registers are up to a fifth of a large forwarder's log. A quiet forwarder makes one more sync, 1 to 2 s after its last. Release 0.4.0 skips registers, since they name a site that has no table. A log that only 0.4.0 wrote has none until this release has run on it for 2 s.

**What is left.** A touched site is dark until an agent mends it. A damaged length also hides the rest of its write. Damage that no register follows, which is in the last moments before a crash, still costs every site.

**Test.** `DamagedLogTest` flips every byte of a log in turn, and wipes stretches of it.

**How it ended.** What is left is a limit. For the touched sites a damaged log is a lost disk, and their other copies are the agents' memory and the controllers. An agent refills them as soon as it has dialled (`RestartsTest.aTableThatDamageHasCostIsRefilledFromTheAgentsMemory`), and a bridge goes on delivering meanwhile.
A second copy on the same disk would double what every cut writes, to serve only a site that has also lost all its agents. The two expected failures asked for that, and have become the test above and one that no earlier table comes back.

A dark site still breaks promise 3, so [a second reading](../reading-the-switch-over.md) brought both expected failures and the known issue back.

**The second copy, after all.** It was turned down because it would double what every cut writes, but no cut has to wait for it. `LogCopy` writes each batch to a second file once it is durable, on the upkeep loop, and syncs that within 2 s. At a start, each file mends the other batch by batch.
A damaged last batch can no longer pass for a torn one either, since the copy has it. So the registers, their idle write, `TableSalvage` and the guessing of records are deleted.

The log now takes up to twice the space, and a busy forwarder makes one more sync every 2 s. Damage to the same write in both files counts as a lost disk. So does damage to a write of the last 2 s before a power loss, or to a log of 0.5.0 before this release has first read it. The registers saved the untouched sites in that last case.

`DamagedLogTest` flips each byte of either file and wipes stretches, and no site may lose its table.

`ForwarderBenchmark` ran 200 sites at 1,000 installs a second, on three cores of a busy machine and its shared disk, old and new in turn.

| | Before | With the copy |
|---|---|---|
| p50, ms | 1.19; 1.12; 1.15 | 1.11; 1.25; 1.12 |
| p99, ms | 3.24; 2.43; 2.40 | 1.97; 3.13; 2.58 |
| Cores | 0.27; 0.24; 0.27 | 0.26; 0.32; 0.26 |

A model tester then removed a log file, as `fsck` may. The start took its whole copy for a leftover, and deleted it. A copy is now durably deleted before its file, so one that stands alone can only mean a loss, and brings the file back.
