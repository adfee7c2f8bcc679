# After a restore without the site's table, running clients ignored their assignments

**Found by** the `operator` tester, a model.

**How it showed.** A one-machine installation lost its disk, and was restored. A set-top box that held assignment 103 changed channel, was admitted under number 3, and dropped that as old.

**Cause.** The site's versions, which number the assignments, began again from one.

**Fix.** A site that reports without a table, or with one that rests only on a disk, has its ledger's version put at the generation's number. That is the milliseconds since 2026, so it is past any earlier
version unless a site has averaged a thousand records a second. The step is an adoption of the renumbered ledger, which followers of 0.4.0 can apply too. The site gets a snapshot and asks for one mend. Its assignment numbers then have eleven digits.

**Test.** `LostHistoryTest.aSiteThatHasLostItsTableTooGivesNoViewerANumberThatItMayHaveHeard`.

[The design](../generations.md) had rejected a leap, on the ground that a viewer hears only what its site has installed. That forgot a site which loses what it has installed. I first meant to leap by ten times as much, but a viewer's history keeps versions in 40 bits.
A viewer that an old table has in another place than it last heard is put right by its next assignment, and not before.
