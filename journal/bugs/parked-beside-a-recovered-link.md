# Viewers were parked though one whose link had recovered could share their group

**Found by** the planner's fixer, a model, while it wrote the control for [a forced choice](../forced-choices.md). A TV had fallen to a tier that the tablets on its channel cannot play, and its link had come back. A cut then parked a tablet, though all fitted in the tablets' groups. One that was parked already waited for the TV's raise, which a hold can put off by two minutes.

**Cause.** To save reversals, a fit never moved a viewer up from its lowest tier. That costs nothing where all devices share a lowest tier. Otherwise it keeps a second group open.

**Fix.** The rule holds only on ladders with one lowest tier. The special case that resumed a viewer whom the rule had itself parked is gone with it.

**Test.** `NeighboursTest.aCutParksNobodyIfAViewerWhoseLinkHasRecoveredCanShareAGroup`.

**Cost.** On channels that mix codecs, viewers on their lowest tier ride up with newcomers again, so a shortage with much surfing has more reversals there.
