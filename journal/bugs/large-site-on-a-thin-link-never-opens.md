# A large site on a thin link never opened

**Found by** the `owner` tester, a model (`large-site-on-a-thin-link-never-opens.py`).

**How it showed.** A site of 30,000 had 500 kbit/s to its controllers. After its forwarder's restart, no channel change was admitted in 60 s. With a standby, the agents took the site from each other.

**Cause.** The opening was one frame, which took longer than the 10 s after which a controller drops a silent link. The agent then sent it again. Heartbeats and summaries waited behind it.
The other direction had the same fault with 3 s, for a grant that carries a ledger.

**Fix.** [Paced links](../paced-links.md). An agent whose grant is still on its way counts as heard, for as long as its link speaks. It no longer repeats its claim meanwhile, and nothing else of it bears the new clock.

**Tests.** `PacedLinkTest`, `ThinPathTest` and `SlowGrantTest`. On real processes the site admits again after 18 s, most of which the path needs for the opening. Requests that wait over 10 s are still refused as `OVERLOAD`.
An opening that is stored as a difference would shorten that, and we did not try it.
