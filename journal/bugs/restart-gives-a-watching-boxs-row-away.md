# A restart of the site's machine gives a watching box's row to another box

**Found by** the tester `couch`, a model, as couch-6. The forwarder and the relay restarted together, and a home's second box changed channel meanwhile. If it answered the first query sooner, it took the premium row of the box that had watched on. That one went on as basic, and got the slate in the next shortage.

**Cause.** Without notes, the relay knows a box's row only by the channel that the agent says it holds. `BoxLine.freeScreenFor` waited for the agent, but not for the boxes, so a row counted as free until its box had answered. With a slow agent both boxes waited, and the newest join was seated first, with the same result.

**Fix.** A row that may have an earlier relay's place (`ProxyViewer.mayHaveUnclaimedPlace`) goes to no other channel during the line's roll call of 1.5 s, nor while a join for its channel waits. A refused join does not move to such a row either.

**Not taken.** Saving the boxes' rows would need a write ahead of each zap, and the agent's table already has what is needed.

**What stays.** The relay cannot tell boxes apart without notes. So two that both change channel during the restart may swap rows, as any two joins may.

**A box of IGMPv1** may take 10 s to answer, and the first fix did not await it. Its row went to another box after 1.5 s, or its session ended after 5 s. Waiting that long on every line would have cost each box that changes channel in a restart 11 s. So the notes that the forwarder saves now name the rows that have such a box, and only those rows wait. Another box takes a later row meanwhile, if there is one. The note has no channel, since one from an old disk would make the relay ask for it in place of what the row holds now. A forwarder that has lost its disk has no such note.

**Test.** Both cases of `UnusualBoxesTest.andThoughAnotherThatHasChangedChannelIsHeardFirst` failed without the fix. The tester's script passes on real processes, through its ten restarts. Both cases of `andThoughItSpeaksIgmpV1AndAnswersLate` failed without the notes. The second restarts the relay again during the wait. On real processes, a Linux box that was set to IGMPv1 lost its row at the first restart before the fix, and kept it through three after.

**Cost.** A box that has changed channel during a restart waits up to 1.5 s longer for its picture, or 11.5 s if its only row had a box of IGMPv1. The forwarder writes its file when a row gains or loses such a box.
