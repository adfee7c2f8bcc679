# A revoked owner kept its web players

**Found by** the `upkeep` tester, a model.

**How it showed.** Thirty seconds after a cut, an owner whose certificate was revoked still answered 200 with the old group.

**Cause.** An owner learns that it is replaced only from the forwarder or a controller. A datagram viewer tells the two owners apart by their epochs, which the JSON left out.

**Fix.** An agent that hears neither answers 503 to every call and check-in, by the test that `/v1/ready` already used. That mends pages of 0.4.0 too. For the moments before it notices, the JSON has the epoch, and the example applies the rule for datagrams.

The tester proposed a rule for revoked certificates. Revocation, expiry and a partition all end in hearing nobody, so one rule covers them.

**Test.** `WebPlayersTest.anAgentThatHearsNobodyAnswersNoPlayerAndCallsNobodyBack` and `ExampleClassesIT.aReplacedAgentCannotCallAViewerBack`.

**Cost.** A lone agent that hears nobody answers 503, and no longer `cut_off`.
