# A phone that was only ever refused retuned or ended another player's session

**Found by** the `screens` tester, a model, with `gone-phone-takes-the-other-players-session.py` and `refused-phone-ends-the-other-players-session.py`.

**How it showed.** A phone was refused and closed, and its viewer went on in a web player. When room came free, the relay moved that player to the phone's channel, and then ended its session. After a takeover, the next relay ended it even without room.

**Cause.** The relay went on asking for a phone that had gone. It took the first assignment that it heard for the starting point, though the agent had welcomed it without one. A note without a key let the next relay end any session.

**Fix.** A channel is asked for only while the phone is there: its stream is open, or it has just called. The starting point is what the welcome says, even if that is nothing. A change that comes during a request counts once that is refused. [A note without a key ends nothing](phones-leave-is-refused.md).

**Cost.** A refused HLS player is admitted at its next call, which is up to a segment later.

**A regression on the way.** The `rewire` tester, a model, found that a relay which had given up a refused phone's last channel still counted as the owner, without a key, and so ended any later session. It now owns a phone's session only while it has a key.

**Tests.** `PhonesTest.aPhoneThatWasOnlyRefusedLeavesAnotherPlayersSessionAlone` and the two after it.
