# A crash of the machine forgets a phone's last request

**Found by** the tester `players`, a model, as players-5. It killed the forwarder and the relay together, within 0.5 s of a phone's admission. A phone that had just changed channel then got 409 for each playlist. Its session, and that of a phone that had just joined, kept their room after the phones had gone.

**Cause.** The next relay knows its own sessions by the keys of their requests. Those reached the forwarder's memory before the request went, but its disk only with every fifth beat. The saved note also had one channel for all its keys, and preferred the old one, so an admitted change looked like another player's.

**Fix.** The note is written ahead of the request.
- `Viewer.holdRequestUntil` keeps a request, once it has its key, from being sent. Its retries and its suspicion of a takeover begin only when it is released.
- `HeldRequests` numbers those, and the relay sends its lasting notes with that count: at once, but at most once between two beats. The forwarder answers with the count that is on disk.
- A request is refused in the relay, unsent, if the forwarder is gone, after 10 s, or if the phone has moved on or another player has tuned meanwhile.
- Each noted key has its own channel (`RequestNote`).
- A forwarder whose disk fails goes on from memory for all viewers, under the alarm `tables_unsaved`. It then confirms notes unsaved too.

**Not taken.** Saving at once without waiting leaves a race with the admission. Sending anyway after a second would leave it on a slow disk, and refusing after one would shut phones out there, since each try has a new key.

**A wrong turn.** The simulator runs a task to its end at once, and only charges it the time of its syncs. A volatile field that is set after the write was therefore seen before it, and the test's power cut lost confirmed notes. `SideFile` now tells of a write in a task of its own.

**Tests.** With the holding and the early write taken out, both cases of `PhonesTest.aRequestOutlivesACrashOfTheMachineThatFollowsAtOnce` failed, and so did `aRequestIsNotSentUntilItsNoteIsSavedNorIfThePhoneHasMovedOnByThen`. `SiteRelaysTest.aRelayHearsThatItsRequestsAreSavedOnlyOnceAPowerCutWouldLeaveThem` failed when the forwarder confirmed at once. The tester's script passes on real processes.

**Cost.** A phone's request waits for one write and for the next beat, so up to 0.2 s more. The figures in docs/boxes.md were not measured again. While phones keep asking, the file is rewritten up to 20 times a second. A disk that hangs keeps phones from changing channel until the forwarder's log gives up on it. The file's format has changed, and was not released.
