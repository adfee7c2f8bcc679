# A viewer that slept while its only agent moved never found it

**Found by** the project's own records, where it was a limit in the manual.

**Cause.** A new owner called viewers over in six rounds, which end after 31 s. A box that slept through them woke up writing to an address where nobody answers. It kept its picture, but heard of no move.

**Fix.** The rounds go on every 16 s for members that are stranded and whose address is known.

**What is left.** If the only agent died, its successor has no addresses, and behind a NAT a stranger's datagram does not arrive. We see no fix for the NAT, since only the viewer can open it, and it knows no address to open it to.
Addresses and secrets could go on the forwarder's disk, but the note holds 64 KiB and every change of address would be a write. Such a viewer finds the agent if it keeps its host name.

**Test.** `InheritedFactsTest.aViewerThatSleptWhileItsOnlyAgentMovedIsCalledWhenItWakes`.

**Cost.** One datagram in 16 s for each stranded viewer.
