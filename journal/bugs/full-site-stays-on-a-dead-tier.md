# A full site left its viewers on a dead tier for a minute

**Found by** the `boxes` tester, a model (`full-site-stays-on-dead-tier.py`). A channel's two encoders were serviced in turn, and the box had no programme for 55 s.

**Cause.** The site borrowed the silent tier's room to listen to the other. Hearing that made the silent one dead, which ended the loan long before the steady spell of 5 s.

**Fix.** A dead tier that arrives is taken back at once if another has died and no live one arrives. The steady spell protects viewers who have a picture, and these have none.

**Test.** `DeadTiersTest.itTakesThatTierBackAtOnceWhenItProvesTheLastOtherOneDead`.
