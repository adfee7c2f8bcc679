# A move down for a link was undone while its confirmation was held up

**Found by** the `ledger` tester, a model, with `stalled-move-down-is-undone.py`.

**How it showed.** The forwarder's answers were held up for 2.5 s. Half of the viewers that had just been lowered for their links were raised again a second later, inside the hold-down of 12 s.

**Cause.** A viewer's filter hears of a move only once it is confirmed. Until then it has no hold-down, and judges only whether the viewer may keep its old tier. The planner already had the viewer on the low tier, and took that for leave to raise it. It set such a state aside only if no report showed room for the old tier.

**Fix.** `Measurements` remembers the ceiling for which it lowered a viewer, and holds the viewer to it until a survey has seen the move.
The tester proposed raising nobody whose assignment is newer than the survey. That would also keep a viewer that has just joined from sharing a higher group, and so lower it for nothing in a regrouping.

**Test.** `VoidingTest.aMoveDownForALinkIsNotUndoneBeforeItsHoldDownCanStart`.
