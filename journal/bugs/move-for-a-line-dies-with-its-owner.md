# A stored move down for a viewer's line dies with its owner

**Found by** the project's own tests, when they were moved to the chain. It is open.

**How it shows.** The owner dies between the storing and the delivery of the move. Its successor makes the move again once it has measured the viewer, within 4 s. Release 0.5.0 delivered the stored move within 200 ms.

**Cause.** A successor whose forwarder has run all along opens from the table alone.

**Weighed, and not built.** The grant could carry the tail's moves for lines, and the opening apply them. But their measurements are dated on the dead owner's clock, so the successor cannot tell whether they are 5 s old. Each also opens a group, and without the rest of its record that can exceed `max_groups` or take a higher priority's room.
It would also mend only one round trip of the gap. A line that narrows in the seconds around a takeover waits just as long, since a successor inherits no measurements. Handing those to the standby would mend both.

**Test.** `LateRecordsTest.aMoveDownThatWentWithItsOwnerIsMadeAgainOnceTheViewerIsMeasured` demands the 200 ms again, as an expected failure, and the 4 s as before.
