# The bridge's notes dropped a group that had lent its room, and were lost in a flush

**Found by** the `signaller` tester, a model, in the hour in which [the notes](../flow-notes.md) were written. Both were regressions of theirs.

**A lender.** A full site leaves a silent group to hear another tier. If the forwarder died then, the group counted as cut, and its viewers stayed dark for the whole outage. Before the notes, lender and borrower were renewed together, above the budget.
An entry now counts if its group was left but is awaited. The borrower is noted too, and is left 3 s or more before the lender is joined. That makes such a `--rejoin` 3 s longer. A lender that only boxes watch has no entry, and stays dark until a forwarder delivers, as it did before.

**A flush.** A forwarder that waited for its agent read the notes each second, so a reload of the firewall ended its renewal of relayed groups. It now reads them once, and writes them again each second.

**What is left.** If there are no notes when it starts, as after 0.6.0 or a reload during its outage, relayed groups lapse after 260 s without an agent. Renewing what arrives would mend that, and was [the bug before](waiting-forwarder-guesses-its-joins.md), since a flood arrives too. Renewing what arrives and is also in the disk's table was not tried.

**Tests.** `FlowNotesTest.aLoanEndsAndItsLenderIsJoinedAgain` and `notesThatAreFlushedWhileNoAgentComesAreWrittenAgain`. `aBoxsGroupIsRenewedWithoutNotes` expects the open failure.
The first two failed with their fixes taken out. The tester's scripts passed once in each of three forms.
