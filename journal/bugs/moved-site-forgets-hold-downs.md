# Moving a large site lost its hold-downs

**Found by** the `site` tester, a model (`moved-site-forgets-hold-downs.py`).

**How it showed.** A site of 6,000 was moved with `--role take_over`, and its last viewer was raised 5 s into a hold-down of 24 s.

**Cause.** The new agent claimed the site as soon as it had read the table. The owner's briefs take 50 ms for each thousand viewers, and those that had not come by the grant were never sent.

**Fix.** A briefing says whom its round is for, and whether more is to come. The new agent claims a healthy owner's site only after the end of a round that was begun for it.
A plain "last briefing" flag would not do: with a third agent there, the end of an earlier round could be taken for ours. If the owner says nothing of a round for 3 s, as one of 0.4.0 does, the claim goes ahead.

The same mistake was in the other planned handover. An owner that is asked to stop now finishes its round first, for up to 3 s.

**Test.** `InheritedFactsTest.anAgentThatIsToldToTakeALargeSiteFirstHearsOfItsLastViewer`.

**Cost.** A move waits for the briefs, or 3 s beside 0.4.0. The old owner serves meanwhile.
