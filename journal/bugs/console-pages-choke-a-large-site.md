# Six open console pages choked a large site's control link

**Found by** the `stress` tester, a model (`console-pages-choke-a-large-site.py`).

**How it showed.** A site of 50,000 sent 9.6 of its 10 Mbit/s. Channel changes took up to 14 s, and the site was shown as cut off.

**Cause.** [Each query drew all link states](look-ups-hold-up-a-large-site.md), and those queued ahead of appends and summaries.

**Fix.** Sharing the answers is enough for 10 Mbit/s, but not for a thinner path. So link states also go behind all else on a [paced link](../paced-links.md), and a replica asks for no more while it may still be getting the last.

**Tests.** `ThinPathTest.aRequestWaitsForNoLinkStates` and `SiteQueriesTest.manyQueriesShareALargeSitesLinkStates`.
