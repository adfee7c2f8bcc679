# When the owner and the forwarder restart together, all hold-downs are lost, though the standby never stopped

**Found by** the tester `witness`, a model, as witness-8. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** other (minor): viewers are raised into a tier that has just failed.
- **Promise:** standby.md, "The new owner inherits the table, hold-downs and viewers' addresses", lost only "if all of a site's agents are down at once"; damping.md, 200 s after loss.
- **Takes:** one machine's two processes are killed, and are back within about 3 s.
- **Seen:** 12 of 12 viewers were raised 9 s into a hold-down of 200 s.
- **Cause (by reading):** with the forwarder down, the standby needs 3 to 5 s. The restarted agent claims as soon as the forwarder is back, and can win (`OwnershipClaimer.everyMs`). Only owners brief (`Briefings.advance`), so the standby's copy is never handed on.
- **Script:** `restarted-owner-drops-hold-downs.py` (control: the owner starts after the takeover).
