# A takeover wasted the wave of recovery

**Found by** the `ledger` tester, a model (`takeover-wastes-the-wave-of-recovery.py`). The owner died just before a hold ended. Viewers that were promised their raise within 11 s had it after 13, though they had long reported to the new owner.

**Cause.** The wave's review came while nobody was measured yet. It raised nobody, the claims kept the site short, and the next review was 5 s away. One viewer that fell silent over its wave met the same wait.

**Fix.** The planner remembers the claimants that a wave, or its own first review, had to leave out. When one is measured again, the room is offered at once.

| Other option, not built | Why not |
|---|---|
| Hurry a review whenever a claimant is measured | In a shortage each newcomer is one. Reviews would come twice a second, and restlessness is counted between them. |
| Hold the wave until everyone is measured | One silent viewer would delay all the others. |

**Cost.** A wave may be followed by an extra offer for each survey, for as long as those claims last.

**Test.** `UplinkDampingTest.aViewerThatMissesItsWaveInATakeoverIsRaisedAsSoonAsItIsMeasured`.
