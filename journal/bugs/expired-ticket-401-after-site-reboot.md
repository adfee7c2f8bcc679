# An agent without its table told web players that their sessions were gone

**Found by** the `clients` tester, a model.

**How it showed.** After a reboot the agent was up before its forwarder. A member with an expired ticket got 401, and its page closed for good. Others got `"assignment": null`.

**Cause.** "No session" was taken for "no member".

**Fix.** Until it has read a table, the agent answers 503 and is not ready. A lapsed ticket is turned away only by an owner that has caught up, since a table from a disk may be old. Letting it in before that is harmless, because its requests are refused as they are for datagrams.

**Test.** `WebPlayersTest.anAgentWithoutItsTableSaysNeitherThatAMemberHasNothingNorThatItsTicketIsOfNoUse`.

**Cost.** A join at such an agent gets 503, where it got `forwarder_down`.
