# A ticket under a retired key got an endless slate

**Found by** the `players` tester, a model, with `retired-ticket-gets-endless-slate.py`.

**How it showed.** A stopped phone that asked again got 200 and "Back shortly".

**Cause.** A known ticket is not checked again, and the agent's hints that it was bad were ignored.

**Fix.** A stream that has no place ends with 403 once the agent has for 2 s given that hint and no Welcome. Checking such a ticket again at each call would have missed the phone that is already waiting on the slate.

**Test.** `PhonesTest.aKnownTicketThatTheAgentNoLongerTakesIsAnError`.
