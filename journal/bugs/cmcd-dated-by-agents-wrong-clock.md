# CMCD events were dated by the agent's own clock

**Found by** the tester `players`, a model, as players-6.

**How it showed.** With the agent's clock 20 s behind, events 20 s old raised a player from 2,000 to 7,800 kbit/s, and a starved player's fresh events were thrown away.

**Cause.** Without `&sent=`, an event's `ts` was compared with the machine's clock.

**Fix.** It is compared with the controllers' time, as a ticket's expiry is. See [one agreed time](../one-agreed-time.md).

**Test.** `WebReportsTest.cmcdEventsAreDatedByTheControllersClocks`, which fails with the machine's clock put back. The tester's script passes on real processes.
