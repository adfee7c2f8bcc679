# The proxy kept a wait open that its player had given up

**Found by** the model tester `clients`, as a lead.

**How it showed.** HAProxy held an aborted long poll open at the agent for its 25 s. A viewer may have eight calls open, so one that aborts often would get 429.

**Cause.** By default HAProxy takes a client's close for the end of its request, and waits for the response.

**Fix.** The example has `option abortonclose`.

**Test.** `ProxyExampleIT.aWaitThatItsPlayerGivesUpEndsAtTheAgentToo`.

**Cost.** A client that half-closes its connection before the response may lose that response.
