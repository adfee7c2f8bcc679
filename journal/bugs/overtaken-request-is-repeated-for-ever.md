# A client waits for ever for a request that another player has overtaken

**Found by** the tester `couch`, a model, as couch-2.

**How it showed.** A TV asked for a channel while its Wi-Fi was down, the owner died, and the same viewer made a request in another player. The TV's `tune()` never completed, and nor did any later call.

**Cause.** The agent could no longer know whether the request had once taken effect, and answered `PENDING` with `TOO_OLD` for good. It assumed that nobody was waiting. The protocol's manual did not mention that answer, and every client retried it.

**Fix.** The Java, Python and browser clients take it as final, and the manual says so. The agent could have answered `AGENT_CHANGED`, which old clients obey. But they would then make the old wish anew, and undo the newer request. `REFUSED` would claim that it had no effect.

**Test.** `ViewerSessionTest.aRequestWhoseOutcomeNobodyWillEverKnowIsGivenUp`, seen failing. The tester's script passes on real processes. The two examples' changes have no test.

**Cost.** A future can now complete with `PENDING`.
