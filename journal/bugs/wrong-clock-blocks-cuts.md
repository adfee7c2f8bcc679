# One fast clock silenced a source

**Found by** the `replicas` tester and the `desk` tester, both models (`wrong-clock-blocks-cuts.py`, `fast-clock-silences-readings.py`). The project's own records already had its cousin: `tiercast budget --source NAME` silenced for good a source that counts 1, 2, 3.

**How it showed.** One reading without a `sequence` went through a controller whose clock was an hour fast. Every later reading, real cuts included, was `superseded` for that hour, even after the clock was mended.

**Cause.** A call without a sequence was numbered by the clock of whoever took it: the controller's, or the operator's own machine's.

**Fix.** No clock orders a call any more. Such a call takes the [turn](../stepping-in-for-a-source.md) after the source's newest declaration, which withdrawals already did.

| Option | Verdict, by reasoning |
|---|---|
| Number by the cluster's middle clock | Two words. But a number from a bad moment still stands in the ledger, and a source that counts is still silenced. |
| The leader numbers each call as it plans it | This was the plan, and I gave it up. Every replica holds a declaration so that a new leader has it. A copy that reaches a follower late would be numbered afresh after an election, and overwrite a later call. Stopping that needs a replicated list of calls. |
| Read the turn with a query, then declare | It adds a commit before every cut and reading, and delays the word to the site that lets it fall back. |
| Guess the turn, and let the replicas correct the guess | Chosen for the API. `OpenDeclaration` asks for the first turn. A replica that finds it taken names the newest declaration, at once and without a commit, and the call goes out again after that one. Every try has a fixed number, so late copies stay harmless. |

Two things had to be added for the guess. A replica that lags may hold the same figure under the same turn from an *earlier* call, so it also compares the call's identity before it says `in_force`.
And a call that took effect and was then replaced, while it waited for the site, must not try again, so the answer says whether it took effect.

The command sends each call to two controllers, so its copies must share one number. It reads the turns with a dry run first (`TurnTaking`). My first design waited for all shards' turns, which would have let one
dead shard hold up a cut at every other site for 10 s. It now declares wherever it has a turn, and asks again for the rest.

Two tokens' readings are ordered by when they were made. A reading without a sequence is now dated just after the one that it follows, if that is later. Tickets' expiries use the cluster's time, not the controller's own clock.

**Tests.** The four tests of calls "without a sequence" in `DeclarationTest`, and `SteppingInTest.aCutWithoutASequenceLeavesTheSourceItsNextNumber`.

**Cost.** A call to the API takes one more exchange with a replica, usually in the same process. `tiercast budget` takes one more commit, and up to 0.6 s more if one of its sites' shards is down. Two calls without a sequence that are open at
the same time may land in either order. While a replica of 0.4.0 answers first, the call is numbered by the cluster's clock.
