# The audit trail, alerts and the budget form: what must not be lost

**Floods.** A subscriber system may make 20 calls a second, so it could fill the 500 entries in 25 s. A larger trail only
takes longer, and every entry is rewritten with each change of the settings. A share for each token has no bound short
of 200 tokens. Budgets, priorities and the rest now have 500 each. A flood of priorities still pushes out other priorities.

**Restore.** Every founder must write the same first settings, so `restore` cannot put its own time in them. It marks the
gap at the backup's time, and the running cluster adds the `restore` entry. Dropping every token would be the safe
default, but the restored cluster's profiles would stop working in the middle of an outage. At first `restore` only named the tokens and took `--revoke`.
Now sites carry the revocations. They could not travel as those of certificates do, which the authority signs: no controller has its key. A revoked token
is instead a mark, an HMAC under the token's hash, that goes with a site's ticket keys into the forwarder's note and comes back in every claim. Nobody can make the mark of a live token
without the settings, so a site cannot lock operators out. The token still works until the first site has reported. If the backup's only operator token is disowned, the operator restores again with
`--keep`; sparing it unasked would revive the very token that is most likely to have been stolen.

**Alerts.** The rules fell back on `last_over_time(...[1h])` when no scrape succeeded, which brought back any series of
that hour. Exporting zeros would not do: alarms' names are an open set, and a controller that died earlier still has its
old value. A recording rule that falls back on its own last value holds exactly the last scrape's state.

**The budget form.** A source for each operator would keep declarations apart, but `tiercast budget --withdraw` would then
miss them. The form keeps the source `operator` and sends the very next sequence, which makes its change a compare-and-set.
