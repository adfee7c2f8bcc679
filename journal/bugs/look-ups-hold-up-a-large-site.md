# Looking viewers up held up a large site's channel changes

**Found by** the `stress` tester, a model (`look-ups-hold-up-a-large-site.py`).

**How it showed.** With 30 look-ups a second at a site of 50,000, over a third of the channel changes took more than 2 s, and the controller dropped 1,900 of the site's messages.

**Cause.** Each query asked the owner for every viewer's link state, and a look-up makes two queries. The answers spent the allowance that the site's appends need.

**Fix.** Queries share their questions (`OwnerSurvey`). Each still waits for a question that is put after it came, since that makes the owner report what it has delivered. But link states come with it only once in a millisecond for each 50 viewers.
We meant to fetch only the viewer that is looked up. That gains nothing, since the explanation needs a copy of the site too.

**That was not enough.** No message was dropped any more, but 506 changes still took over 2 s. Each look-up had the shard's loop copy the whole site, up to 24 did so in a row, and each was put again after 300 ms.
Calls for one site now share a copy (`SharedAnswers`), and queries get a quarter of a shard's time (`QueryDesk`). With 64 clients looking viewers up without a pause, the longest change then took 0.8 s.
Each call still builds its own ledger from the copy, and one thread of the controller was full in that run. We take it for the collector's.

**Tests.** `SiteQueriesTest.manyQueriesShareALargeSitesLinkStates` and `anAppendWaitsForFewOfManySlowQueries`, and `SharedAnswersTest`.

**Cost.** An answer's link states may be a second older at a site of 50,000, and 13 ms at one of 667. A query may wait 10 ms for its question. Previews and `whatif` can take longer, if copying is what limits them.
