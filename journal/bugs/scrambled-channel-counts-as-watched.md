# A box on the slate of a scrambled channel was at its goal

**Found by** a model that played an operator's engineer.

**Cause.** The relay named the tier in its alarm, but listed as dark only the viewers to which it could not send. `why` also explained every dark viewer of a relay by its bridge port.

**Fix.** A viewer whose tier arrives and gives no picture, for any cause, is dark. That also makes the alarm `relay` critical.

**What stays.** The site still pays for the tier.

**Test.** `BoxesTest.aScrambledChannelGetsTheSlateWithItsReasonAndPlaysOnceItIsClear`.
