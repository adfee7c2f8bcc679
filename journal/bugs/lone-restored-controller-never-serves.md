# A controller restored without all others waited for them

**Found by** the model tester `controller-fixes`. It was a regression from 0.4.0.

**How it showed.** Two of three controllers were gone. The third was restored `--without` them and started with its usual `--peer`, and never served.

**Cause.** Since [the founder's old disk](founders-old-disk-splits-cluster.md), a cluster of one waits for every address in `--peer`. `DirectoryCheck` did not know that the operator had given those up.

**Fix.** The first directory lists the peer addresses that the restore left out, and no start waits for them. They are still dialled. A backup carries the list on, with the addresses of members that were declared gone, so a second restore works too.

A flag that says "restored alone" lost on reading. It would also cover an address that `--peer` spells differently, but an old disk of that cluster would then wait for none of its later members.

**That cost a confirmed change,** so [only the first start now skips them](lone-restored-founder-ignores-peers.md).

**Test.** `OldDirectoryTest.onlyTheFirstStartAfterARestoreWaitsForNoPeerThatWasLeftOut`.
