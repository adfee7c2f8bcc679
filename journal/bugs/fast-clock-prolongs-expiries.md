# One fast clock makes tickets, cuts, raised budgets and disabled tiers outlast their expiry by its error

**Found by** the tester `witness`, a model, as witness-3. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** wrong answer, and a hole (an expired ticket joins).
- **Promise:** api.md and api.proto, `expires_in_s` (H8); security.md, "A ticket is valid until it expires"; G1 (wrong clocks); S1.
- **Takes:** one controller's clock is fast, and any controller is down, paused for 5 s, or has just come back from a pause or partition (a rolling restart is enough). The call may go to a controller whose clock is right. Setting the clock right does not mend it.
- **Seen:** with a day's error, four calls for 5 s all still stood after 27 s, with all three controllers up and right. The ticket joined, a cut to 0 kept its viewer parked, a budget stayed above TV's share, and a tier stayed disabled. The same ticket's issue time is right, so the controller knew the time. `clocks.py` shows the pause and the partition.
- **Cause:** `ClusterOperator.expiryAfter` and `HeldDeclarations.timed` use `ClusterClock.latestMs`, which is the fastest clock unless three readings are settled. `commonMs` has the kept time, and is right. The end is stored as an absolute time.
- **Script:** `fast-clock-prolongs-expiries.py` (control: no wrong clock).
