# A stored move down for a viewer's line dies with its owner

**Found by** the project's own tests, when they were moved to the chain.

**How it shows.** The owner dies between the storing and the delivery of the move. Its successor makes the move again once it has measured the viewer, within 4 s. Release 0.5.0 delivered the stored move within 200 ms.

**Cause.** A successor whose forwarder has run all along opens from the table alone.

**Weighed, and not built.** The grant could carry the tail's moves for lines, and the opening apply them. But their measurements are dated on the dead owner's clock, so the successor cannot tell whether they are 5 s old. Each also opens a group, and without the rest of its record that can exceed `max_groups` or take a higher priority's room.
It would also mend only one round trip of the gap. A line that narrows in the seconds around a takeover waits just as long, since a successor inherits no measurements. Handing those to the standby would mend both.

**Built, and dropped.** The `chain` fixer, a model, later got round the first two objections. Both agents can read the forwarder's clock, so such a record bore its expiry on that, and the opening's install had it as its deadline. The moves were taken only if they fitted the budget and `max_groups` by themselves. That took about 100 lines.
The test below then passed, and so did the chain's fuzzer and the simulation's usual seeds. So we read the time of such a move from a run without faults, with a round trip of 10 ms, and killed the owner just before it.

| The owner dies before the delivery by | With that fix |
|---|---|
| 3 or 6 ms | The opening makes the move, and the checker reports `priority` broken. |
| 9 or 30 ms | The move is 3.0 s late, since it had not been stored. |

By reading, the finding comes from the rule that an opening has no measurements, so that it may lower nobody for a line. Both checkers rest on that. We would have had to loosen them, to mend under 9 ms of a window of seconds.
The late move costs time, and gives no wrong answer. A fix that is worth having would hand the reports to the standby, or have a viewer repeat its last ones to a new owner.

**Fix.** The owner [passes the reports](../passing-reports-on.md) behind the move to its standbys as it plans it. The successor makes the move in an ordinary record after its opening, so no checker changes, and it does not matter whether the first was stored.
A site without a standby has nobody to pass them to. Its restarted agent must measure the viewer first, since it cannot tell how old a stored move's reports are.

**Test.** `LateRecordsTest.aMoveDownThatWentWithItsOwnerIsMadeAgainAtOnce` demands the 200 ms that had been an expected failure.
