# `why` called a web player untold, though every answer told it

**Found by** the `desk` tester, a model.

**How it showed.** A player that only tuned and reported over HTTP "has not been told", for ever.

**Cause.** Only `?after=` confirmed an assignment.

**Fix.** An assignment counts as held once a response has carried it. If that response is lost, the next one carries it again.

**Test.** `WebPlayersTest.aResponseTellsItsViewer`.

**Cost.** One more task on the lane for each response.
