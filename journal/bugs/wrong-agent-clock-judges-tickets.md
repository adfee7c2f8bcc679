# Tickets expired by the agent's own clock

**Found by** the `core` tester, a model (`wrong-agent-clock-judges-tickets.py`).

**How it showed.** With the agent two hours fast, a new `critical` ticket was refused and a renewal ignored. Two hours slow, an expired ticket was admitted. The manual asks for right clocks only on controllers.

**Cause.** `Keyring.expired` read the machine's time of day.

**Fix.** Every presence carries the time on which the controllers agree, and the lane keeps it against its monotonic clock, also through a cut-off. It ignores a controller that serves no shard, which may be alone with a wrong clock.
The date on the note's counts of silence had the same mistake between two agents, and now uses the same time.

An agent that has heard no controller since its start, or only ones of 0.4.0, uses its own clock as before. In the first case it admits nobody anyway.

That fix made [a new bug](one-fast-controller-expires-tickets.md).

**Test.** `PriorityChangeTest.ticketsExpireByTheControllersClock`.

**Cost.** Eight bytes in each presence.
