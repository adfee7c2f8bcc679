# An expired pass works again in every later session

**Found by** the `clients` tester, a model.

**How it showed.** The pass got 401 once its session had ended. When the viewer joined with a new ticket, it got 200 again, learnt the channel and took the picture from 7,800 to 2,000 kbit/s.

**Cause.** The agent accepted any lapsed ticket of a member, since it did not know which one the member watched under.

**Fix.** An ended ticket is honoured only if its term is that of the governing ticket, which the ledger now keeps for undated tickets too. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** `EndedTicketsTest.anExpiredPassIsOfNoUseInALaterSessionEvenAfterARestart`.
