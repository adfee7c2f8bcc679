# A viewer's own temporary entry was taken for the forwarder's

**Found by** the `network` tester, a model.

**How it showed.** A box had joined its group by itself before the forwarder started. About 260 s later its line was silent for 0.9 s, or for good if the forwarder was down by then.

**Cause.** `MdbTable` ignored an entry's state, so the mend took the kernel's temporary entry for the wanted one. The forwarder's rules drop the reports that would have renewed it.

**Fix.** Temporary entries are `fleeting`, like [the kernel's copies](bridge-hidden-entry-after-adding-source.md), and are replaced. The entries of `--pass` had the same mistake. Hiding temporary entries would have been shorter, but an unwanted one must still be removed, and its group left upstream.

**Test.** `KernelStateIT`, story `theKernelsOwnEntriesAreSeenAndReplaced`.

**Cost.** The port lacks the entry for the microseconds between two messages of one batch, once.
