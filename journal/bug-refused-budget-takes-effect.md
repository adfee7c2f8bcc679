# A refused declaration took effect after a change of leader

**Found by** the `replicas` tester, a model.

**How it showed.** A 65th source's cut was `refused`. Another source withdrew, the leader died, and the refused figure became the site's budget.

**Cause.** Only the leader judged that there was no room. The followers held the declaration for 3 s more, and the next leader planned it.

**Fix.** A follower forgets a declaration for which its own ledger has no room. It applies the same records as the leader, so it passes through the state in which the leader refused. If it was wrong to forget, the caller's next repeat brings the declaration back.

**What is left.** A copy that reaches a follower only after room has come free is still held for 3 s. That needs a delayed link, a full site, a withdrawal and a change of leader together. Committing each refusal would close it, at the price of a new kind of record that 0.4.0 cannot read.

**Test.** `DeclarationTest.oneThatWasRefusedIsNotPlannedByTheNextLeader`. There is no cost.
