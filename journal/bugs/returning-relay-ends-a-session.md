# A relay that came back retuned and then ended another player's session

**Found by** the `homes` tester, a model, with `returning-relay-ends-another-players-session.py`.

**How it showed.** While the only relay was down, a phone's viewer tuned a web player to another channel. The relay came back, moved it to the phone's channel, and ended it 16 s later.

**Cause.** Notes may be of any age. The relay took only a *change* of channel for another player's doing, and so not the first assignment that it heard. It also asked after 500 ms if it had heard nothing.

**Fix.** A phone from the notes asks for nothing until the agent has welcomed it. If it is then on another channel than the noted one, it is given up. Letting notes expire lost on reading, since a viewer can change player within any such time.

**Test.** `PhonesTest.soIsOneThatItHasTunedWhileNoRelayServed`.
