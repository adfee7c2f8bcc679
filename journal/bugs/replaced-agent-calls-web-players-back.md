# A replaced agent called web players back

**Found by** the `clients` tester, a model.

**How it showed.** An owner lost its way to the forwarder and the controllers. The page went to and fro between it and its successor, with up to 1,628 connections in 10 s, and 14 of 24 channel changes were refused as `cut_off`.

**Cause.** An owner learns that it is replaced only from the forwarder or a controller. A datagram viewer tells the two owners apart by their epochs, which the JSON left out.

**Fix.** An agent that hears neither answers 503 to every call and check-in, by the test that `/v1/ready` already used. That mends pages of 0.4.0 too. For the moments before it notices, the JSON has the epoch, and the example applies the rule for datagrams.

**Test.** `WebPlayersTest.anAgentThatHearsNobodyAnswersNoPlayerAndCallsNobodyBack` and `ExampleClassesIT.aReplacedAgentCannotCallAViewerBack`.

**Cost.** A lone agent that hears nobody answers 503, and no longer `cut_off`.
