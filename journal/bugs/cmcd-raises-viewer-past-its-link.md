# A CMCD player was raised far past its link

**Found by** the `clients` tester, a model.

**How it showed.** dash.js on a link of 2,000 kbit/s was raised by trials to 7,800, while it played the track of 1,850.

**Cause.** An `mtp` near the track's rate was read as pacing, whatever the tier. A trial fails only by loss or by starving, and a player that keeps its low track shows neither.

**Fix.** A player that still fetches a lower tier's track 9 s after a raise reports that tier as its link's bandwidth. The wait lets it switch, and is short enough for the move down to count as a failed try, so hold-downs grow. The report names the tier and not `mtp`, which would have lowered a player below the track that it plays.

**Test.** `CmcdTest.aPlayerThatKeepsToALowerTiersTrackHasFailedItsOwn`.

**Cost.** A player that needs over 9 s to switch up fails its trial.
