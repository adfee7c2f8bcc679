# The example pages lose their site when the ticket is renewed after a takeover

**Found by** the tester `players`, a model, as players-9. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** other. The picture stops, and the page dials only the dead agent, while the site keeps its session.
- **Promise:** W12; players.md ("Another hello renews the ticket", and the example "does all this").
- **Takes:** the owner's death, and then a new ticket in the form.
- **Cause:** `TiercastViewer` has no way to renew, so both `page.js` close it and start at the form's address, with no standby. Shown on examples/hls.
- **Script:** `page-loses-site-at-renewal.py`
