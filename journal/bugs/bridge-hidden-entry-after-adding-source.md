# A line kept two groups after a group was given a source

**Found by** the `network` tester, a model.

**How it showed.** `config apply` changed `239.1.1.2` to `192.0.2.1@239.1.1.2` under three viewers. One that was moved still had both tiers 20 s later. When another left, its neighbour lost all packets for a second. `status` blamed flooding.

**Cause.** When a group gets its first source-specific entry, the kernel copies every other port's any-source entry beside it. Our own additions for those ports then failed as duplicates, and the copies outlived the entries that they stood for. `MdbTable` hid every copy, so the mend that runs each second saw nothing to remove.

**Fix.** A copy is hidden only while its port has the any-source entry. The switch now also says which entries are `fleeting`, which are those that the kernel made itself, and the mend counts none of them as present. Additions replace what is there. Linux replaces only from 6.2 on, so an entry that is known to be fleeting is deleted first, in the same batch.

The mend alone would have left the old tier on a moved viewer's line for up to a second more, which with a handoff passes 2 s. So removing an any-source entry now removes its copies at once. That takes a reading of the table, and is done only for a group that has both kinds of entry.

**Test.** `KernelStateIT`, story `theKernelsOwnEntriesAreSeenAndReplaced`. There is no cost outside such a change.
