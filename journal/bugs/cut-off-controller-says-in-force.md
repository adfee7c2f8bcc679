# A cut-off controller confirmed a budget that had been lifted

**Found by** the `core` tester, a model.

**How it showed.** A declaration was sent again under its `sequence`, to a controller that had been cut off since before the source lifted it. The answer was `in_force` with a budget of 1,000 kbit/s, at a site whose budget was 90,000.

**Cause.** Any replica answered from its own ledger. That is right for a first copy, which can only have been committed during the call. A repeat matches a record of any age.

**Fix.** A replica confirms by itself only the very copy that it sees committed, which it knows by the call's identity and time. Any other copy waits until the leader has committed an entry proposed after the copy came, as queries do.
A refusal for lack of room waits for that too. `superseded` does not, since it stays true.

Asking only whether the replica has a quorum would not do. A leader believes that for up to half a second after it is cut off, and a follower that is catching up passes through the old state with one.

**Test.** `DeclarationTest.aControllerThatIsCutOffDoesNotConfirmARepeatOfOneThatWasLifted`. Its follower's case fails without the fix. Its leader's case passes either way.

**Cost.** A repeat, and the slower of two hedged copies, take one more commit and need a quorum.
