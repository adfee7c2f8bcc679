# After a relay's takeover, a phone's leave was refused

**Found by** the `edge` tester, a model (edge-7). It is fixed for a phone that calls the next relay, and **open** for one that does not.

**How it showed.** A relay died while phones changed channel. They went on at the other relay and then closed their streams, but their sessions stayed, and the site paid for their group.

**Cause.** [A leave names the admission that it ends](relay-ends-a-session-on-the-same-channel.md). The note had the new channel with the old admission's key. The next relay found the place right and never asked, so its leave was refused as `SUPERSEDED`.

**Fix.** If a note's channel is not that of its assignment, the phone's first call makes the relay ask again, which gives it the key.

**An option that lost on reading.** Asking at once would also serve a phone that never calls. But the relay cannot tell its predecessor's admission from another player's on the same channel, and would end that player's session. So such a session still lasts its 260 s. A full fix would have to note a request's key before it is answered.

**Cost.** Each such phone makes one more request.

**Tests.** `PhonesTest.aPhoneThatGoesOnAtTheNextRelayLeavesThoughTheLastMissedItsAdmission` failed without the fix. `soDoesOneThatNeverCallsTheNextRelay` is an expected failure.
