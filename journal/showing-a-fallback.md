# Showing a fallback, and only what a site has applied

While a fallback stands, no ledger on a controller is what viewers hold. It stands for some tens of milliseconds, unless the site is cut off just then,
which is when someone will look.

**Which tier has this viewer?** The fallback is a fixed function of the table, so a controller could plan it again. But it would need the ledger at the site's
installed version, which it keeps only around budget records, and every budget of a site that was cut twice. There would have to be an answer for the cases where that fails,
so only that answer was built: `why` says that the tier is not known, and what the viewer had before. Counts come from the site's own notice.
`lowered` is a lower bound, as the notice does not say how many of the moved were low already.

**What a real run showed.** The first wording assumed that a standing fallback is one that the controllers have not taken in. With a link cut, 300 ms syncs and a cut-off
200 ms later, they had committed the answer, and only the site lacked it. Four statements were then false: "the controllers have not taken that in", "the committed tier is 2,500"
(it was 400), "pending, not yet made", and the alarm `budget_pending` for a site that fitted its budget. The forwarder's 620 Mbit/s "lately" was 31 s old.
The unit tests had passed, since they set the notice by hand.

**A controller that has never heard the site.** It cannot tell what a cut-off site has applied, because confirmations are not replicated. Putting the earlier ledger into snapshots would
double a site's chunk, and a stale copy would show made moves as pending. It now counts none of that site's moves, and says so.

**The graph** was sampled when a budget was committed. It is now sampled when the site confirms, and repeats its last figures meanwhile, so it needs no earlier ledger.

**Not covered.** A link that dies altogether takes the notice with it. `why` can only say that a cut-off site may have lowered viewers unheard.
