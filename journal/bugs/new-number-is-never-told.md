# A viewer is not told its new number after a takeover

**Found by** a model, in [seed 701543](findings-of-the-lines-mix.md) of the lines mix. The viewer had the right group, but never heard the number that an opening had given it.

**Cause.** A new number is told in no hurry, and only to a viewer that had confirmed the last. For any other, the repeats of its move were supposed to carry it. But a standby keeps no reminder for a move that the owner has to tell. This viewer's confirmation reached the new owner just after its opening, and its next six reports were lost or late.

**Fix.** `AssignmentAnnouncer.oweNumber` also owes the number to a viewer that has no reminder.

**Test.** `AssignmentAnnouncerTest.aNewNumberIsToldEvenIfOnlyTheLastOwnerHadToTellTheMoveBeforeIt`, seen to fail with the old condition. The trace comes from the viewer's datagrams in the seed. It was not played on real processes.

**Cost.** A new owner tells a few more viewers 1.5 s after its opening.
