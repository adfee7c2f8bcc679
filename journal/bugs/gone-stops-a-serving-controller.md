# `gone` put out controllers that were serving

**Found by** the `core` and `operator` testers, both models.

- With only the link between controllers 0 and 1 down, 0 gave 1 up, and 1 stopped for good while it led a shard.
- A cut-off controller answered `gone` with 503, kept the word, and spread it when the partition ended.
- With all three apart, two failed commands named two different controllers. After the partition each counted both as gone, and nothing served until all were restarted.

**Cause.** The only test was whether the asked controller heard that one. A controller that hears nobody passes it for everybody. A peer's word was taken with no test at all.

**Fix.** Each notice lists whom its sender hears, and goes out when that changes. The word is refused if any peer in reach hears the member, or if the asked controller is in touch with no majority of the keepers.
They need not serve, since the command exists for keepers that run and wait. A peer's word is taken only if every shard keeps a majority without that member, so of two conflicting words the first wins.

A tester proposed to withdraw an uncommitted word when its subject is heard again. I did not, because replicas may already have started, and voted, on the strength of it.
My first count was over the keepers that stay after a move. That would have refused to give up a dead newcomer when one other keeper was dead too, so the leaving keeper counts.
My first build also killed the controller that refused: the new refusal is a 503, and the cluster's loop caught only those that are a 400. The new test and the tester's script both showed it before it landed.

**Tests.** `MembershipTest.aMemberThatAnotherStillHearsIsNotGivenUp` and `aControllerThatIsCutOffGivesNobodyUpThenOrLater`. The check of a peer's word has no test of its own.

**Cost.** A lone controller no longer takes the word for later; the operator starts a second one first. The audit trail still lists that attempt as unconfirmed. A peer of 0.4.0 lists nobody, and so never objects.
