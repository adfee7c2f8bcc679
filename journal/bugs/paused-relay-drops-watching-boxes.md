# A paused relay ends the sessions of boxes that still watch (seen once, NOT repeated)

**Found by** the tester `players`, a model, as players-1. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** lost data (admitted sessions). Premium boxes end on the slate, and waiting basic viewers take their room.
- **Promise:** B3a, S1, P4 (a session ends after 65 s of *unanswered queries*; none was sent).
- **Takes:** both relays paused for 70 s, and the same one serving afterwards. It showed in the only run of five in which that was so. In the other four the second relay took over on waking, and nothing was lost, so **exit 0 proves no fix**. Try `--alone` (one relay), which should remove that race; I added it after my deadline, and have not run it.
- **Cause:** `LineMembership.endsMs` runs on in the relay's own pause. On waking, `BoxLine.tend` ends every membership, and its general query allows 2 s, while `ProxyViewer` leaves after `LINGER_MS` (1 s). `StallGuard` does not extend memberships. `Phone.isSilent` counts the relay's pause in the same way (15 s; not run).
- **Script:** `paused-relay-drops-watching-boxes.py`
