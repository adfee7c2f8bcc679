# The history lacked a standby's own refusals

**How it showed.** A standby that stands in at a cut-off site refuses requests by itself. If the owner then kept the site, no controller heard of them, and the history listed no gap.

**Cause.** Refusals travelled only in summaries, which only an owner sends, and a replica kept one agent's series at a time.

**Fix.** A standby adds its untold refusals to its hello, which it then sends within 2 s of being in touch. A replica keeps three series, and the leader logs each in turn. Their numbers already drop repeats and show gaps.

**What stays.** A standby that dies before it is in touch again takes its refusals along, and no gap is listed.

**Tests.** `StandbyTest.andTellsOfThemThoughTheOwnerKeepsTheSite` and `LoggedNewsTest.aStandbysRefusalsAreToldOnceAmongTheOwners`. The second replaces an expected failure, in which the standby sent a summary, as no real one does.
