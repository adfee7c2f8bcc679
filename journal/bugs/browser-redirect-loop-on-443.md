# The browser example looped after a takeover on port 443

**Found by** the `clients` tester, a model.

**How it showed.** The page opened some 60 TLS connections a second, and no report got through.

**Cause.** `URL.host` leaves out a default port, so the page took its own agent for a standby. The answer to that check-in was a Redirect, which the agent sent to all of the viewer's connections.

**Fix.** The page compares hosts as URLs, ignores a standby's redirect with no higher epoch, and moves at most four times a second. The agent answers a check-in only on its own connection.

A copy of the old page still loops on port 443, as it follows any redirect on any socket. The owner cannot withhold that answer, since the page dials its standbys before it says hello.

**Test.** `ExampleClassesIT.aViewerOnTheDefaultPortDoesNotStandByAtItsOwnAgent`.

**Cost.** None.
