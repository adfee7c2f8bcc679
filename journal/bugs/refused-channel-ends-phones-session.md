# A phone that was refused a channel lost the one that it had

**Found by** the `players` tester, a model, with `refused-channel-ends-phones-session.py`.

**How it showed.** Within 3 s of a 403 a critical phone's room had gone to a basic join.

**Cause.** A final refusal left after a box's 1 s.

**Fix.** It leaves after a phone's 15 s.

**Test.** `PhonesTest.aPhoneThatIsRefusedAChannelKeepsItsLastForAWhile`.
