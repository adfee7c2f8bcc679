# After a relay's takeover, a phone's leave was refused

**Found by** the `edge` tester, a model (edge-7).

**How it showed.** A relay died while phones changed channel. They went on at the other relay and then closed their streams, but their sessions stayed, and the site paid for their group.

**Cause.** [A leave names the admission that it ends](relay-ends-a-session-on-the-same-channel.md). The note had the new channel with the old admission's key. The next relay found the place right and never asked, so its leave was refused as `SUPERSEDED`.

**A first fix, which is deleted.** The phone's first call made the next relay ask again, which gave it the key. A phone that never called kept its session for 260 s. Asking at once lost on reading, since it could end another player's session on the same channel.

**Fix.** A relay gives the forwarder a request's key before it sends the request. A note lists the keys of the last admission and of the unanswered requests since, and a leave tries each, the newest first. None of them can end another player's session.
The forwarder appends that one note to those that it has. Sending all notes at each request would have cost up to a megabyte a time.

**The same mistake elsewhere.** A phone had no note at all in its first half second, nor between the end of its stream and its leave. Both are noted now. A note without a key made the next relay end whatever session the viewer had, and now makes it end none.

**Cost.** Each request for a phone costs one frame to the forwarder. A forwarder of 0.6.0 ignores it, so only the regular notes carry the keys there. A phone that is taken over from a relay of 0.6.0, and that changes no channel, keeps its session for 260 s after it has gone.

**Tests.** `PhonesTest.soDoesOneThatNeverCallsTheNextRelay` was an expected failure. The four tests after it cover the other moments, and another player.
