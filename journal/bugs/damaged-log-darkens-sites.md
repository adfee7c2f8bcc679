# One bad byte in a forwarder's log darkened all its sites

**Found by** the project's own records (K25). The model tester `record` showed it on real processes.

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

Its `aFlippedByteDarkensNoSite` and `damageJustBeforeACrashSparesTheOtherSites` show what is left, and are expected to fail.
