# An agent that hears only one controller takes its wrong clock: valid tickets are refused, and a disabled tier is used

**Found by** the tester `witness`, a model, as witness-9. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** wrong answer.
- **Promise:** S1, G1; tiers.md, `--disable-tier --for`; security.md, "A ticket is valid until it expires".
- **Takes:** three faults. One controller's clock is fast, a second is down, and the agent's link to the third fails. The site still has a quorum. (A plain partition of the site with the fast controller did not show it: `--partition`.)
- **Seen:** a ticket with an hour left is refused as TICKET_EXPIRED, and its viewer is raised to a tier that is disabled for an hour.
- **Cause:** `LinkLane` announces `ClusterClock.likeliestMs`, which is the own clock unless two others are heard, though `commonMs` is right. `ToldTime.heard` then follows that single reading, against the agent's own clock and the time that it had.
- **Script:** `fast-controller-expires-a-sites-tickets.py` (control: no wrong clock).
