# A restart put a box in another row, and at a cut-off site on the slate

**Found by** the `screens` tester, a model, with `restart-reseats-box-at-cut-off-site.py`.

**How it showed.** A box watched in its line's second row. Its cut-off site's forwarder, relay and agent restarted, and the box had the slate until the site returned.

**Cause.** The notes were lost with the forwarder. The box answered the first query before the agent had said what each row held, so it got the first row, whose request was refused.

**Fix.** A join waits for a row until the agent has answered for the line's other free rows. An agent may answer before it has read its table, so a refused box also moves to a row that holds its channel and has no use for it.

**Cost.** None, since no request could be made before the agent answers.

**Tests.** `UnusualBoxesTest.withoutTheLastRelaysNotesABoxKeepsItsRowThoughItAnswersBeforeTheAgent` and the one after it.
