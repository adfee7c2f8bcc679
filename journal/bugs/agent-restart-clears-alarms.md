# An agent's restart cleared `agent_takeover`, and turned `no_standby` into advice

**Found by** the `desk` tester, a model.

**How it showed.** The owner died for good, its standby took over, and was then restarted. `status` said "No alarms" for a site that had lost its standby.

**Cause.** Each claim wrote the ledger's owner afresh, and only the agent's memory knew that there had been a second agent.

**Fix.** The owner in the ledger carries the last takeover over the same agent's claims, and notes for good that a second agent has bid for the site. A second agent has another address and another certificate, so a lone one that moves or is renewed is none. The API weighs `no_standby` with that note, which also works for agents of 0.4.0.

The tester proposed to carry `replaced` itself over. The agent and the leader both log a takeover when it is set, so every later restart would have logged one that never happened. The fields are new.

**Tests.** `StatusDataTest.theLedgerRemembersAStandbyAndATakeoverOverTheOwnersRestarts`, `aLoneAgentsRestartIsNoSecondAgentButAStandbyThatHasDiedIs`, and `AlarmsTest`.

**Cost.** A site whose standby was removed on purpose keeps the warning, as the manual says.

A restarted agent at first still waited the 60 s that a new site gets before `no_standby`. It now reads the same note, and waits the 10 s that any standby gets to restart (`LoneAgentTest.aRestartedAgentDoesNotWaitAMinuteForAStandbyThatTheSiteHasLost`).

**A rolling restart still forgot it,** as the model tester `desk3` showed (`no-standby-becomes-advice.py`). A standby that never owned the site is written down only with the next claim, and restarted controllers had not heard it. They now learn of it from the owner's own alarm (`StatusDataTest.controllersThatNeverHeardAStandbyLearnOfItFromTheOwner`).

**So did a stop of the owner and all controllers at once.** Another model confirmed that on real processes: the alarm came back after about 50 s, as advice.
The fact lived in the ledger's owner, and agents take any record with an owner for a new grant, so only a claim could write it. Now the leader commits `Budget.lost_standby` when the owner raises the alarm, and the next claim takes it from there. The same script gets the warning back after 5 s.

Committing it when a standby is first heard would also cover a standby that dies together with all the others. But it would add a record at the start of every healthy site, for an alarm that had never been raised. So that case gives advice, until the standby has been seen again.
The cost is one record in a site's life. The test is `StatusDataTest.aLostStandbyIsRememberedThoughTheOwnerAndAllControllersStopAtOnce`, which fails without the fix.
