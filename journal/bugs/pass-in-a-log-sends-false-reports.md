# Whoever found a pass in a log could send false reports

**Found by** the project's own records, in [the design of the pass](../a-pass-for-reports.md).

**How it showed.** The CMCD set-ups put the pass into every URL, so a proxy's access log held it. Its reader could lower that viewer for as long as the ticket worked.

**Cause.** The design took it for granted that standard players can add no header. Since then each set-up has come to make or intercept its own calls, in order to date them, and nobody had looked again.

**Fix.** The set-ups send the pass in the header `Tiercast-Pass`. `Authorization` would not do: browsers drop it at a redirect, and the agent would then put a pass into `Location`. The target is still one string, with the pass in its fragment, so pages that call the set-ups need no change.

**Why `?pass=` has no fix.** It stays for a player that can only be given a URL, as the released manual promises. All that such a player knows is that URL, so whoever reads it can send the same bytes, and a pass that expired would shut out both alike.
Only the sender's address could differ. But a phone's address changes while it watches, a proxy hides it, and a carrier's NAT shares it. A pass bound to it would leave honest players unmeasured, and still not keep a neighbour out. The same holds for a redirect's pass of five minutes, which `Tiercast-Keeps-Ticket` avoids.

**Tests.** `WebPlayersTest.aPassInAHeaderLeavesNothingOfUseInAnyUrl`. `RealPlayersIT` now finds no pass in any URL of hls.js, dash.js or Shaka.

**Cost.** A page on another origin sends a preflight before each report, since each has a URL of its own.
