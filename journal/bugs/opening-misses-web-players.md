# An opening took web players that kept calling for silent

**Found by** the tester `notary`, a model, as notary-2.

**How it showed.** A site's machine died with a cut stored but undelivered, and the cut was withdrawn. After the restart, four HTTP players that reported twice a second fell from 5,000 to 400 kbit/s. Four UDP viewers were not moved.

**Causes.** [An opening asks the viewers](../asking-the-viewers.md), but only a held number counted as a word.

1. An HTTP report or tune bears no number, so its player counted as silent.
2. A poll that had begun before the grant was forgotten at the grant. The `relay` fixer's 503 for a table that rests on a disk ends that, since the player then asks again.
3. Beside an empty disk every call got 503 before its number was read. That was found by reading, and a test shows it.

**Fix.** A call's number is noted as soon as its ticket is checked. A player that calls without one is noted too.
A silent viewer keeps a stored lowering because it may be listening to the new group, and cannot be told otherwise. A player that calls hears the outcome in its next answer, so that reason falls away. It gets the likelier history, which is the disk's unless the log shows that the disk was lost. The opening still waits 1.5 s for its number.

**Not chosen.** Counting an open poll's `after` would be wrong for a player that has meanwhile heard of a move from a standby. A number on reports would help no player that follows the released manual.

**Cost, and what is left.** For a player that never names a number, one guess has turned. It is now right after a plain restart of the machine. It is wrong on a copy of the disk from just before a lowering or channel change that the player has heard of, which is then taken back, as a raise already was. The README lists that, and `aPlayerThatOnlyReportsCannotSaySo` expects the failure.

**Tests.** `WebPlayersInDoubtTest`, on simulated time. Its cases of a player that only reports, and of an empty disk, were seen to fail without the fix. On real processes, the tester's script passes in all three of its forms.
