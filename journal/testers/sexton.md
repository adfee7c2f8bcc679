# sexton
## sexton-1 (wrong answer; a narrow REGRESSION of 6594de25): a move back forgets a standing reading that is older than a withdrawal
Promise 5 ("a link's last reading ... binds until it is replaced or withdrawn"). Script: move-back-forgets-a-standing-reading.sh.
Monitor a reads 20 Mbit/s and keeps running while stopped monitor b is withdrawn at f0. Then a stops. The site moves to f1, where b reads 10, and back to f0, where b reads 90.
The budget goes to 84,600 and viewers take 48,000, though a's 18,800 was never withdrawn. wave2 (before the fix) ends right at 18,800, but is wrong a step earlier (18,800 for 9,400), so do not undo the fix.
Cause, by reading: SiteReadings.giveWayTo drops a's source, and takeHigherReadings will not take it back from the table, since its wall_ms is before this forwarder's `withdrawnWallMs`.
That withdrawal had spared a. giveWayTo resets `inheritedWallMs` but not `withdrawnWallMs`. Idea: skip that check when the table has outdated us. KnownReading.isLater has the same check.

## sexton-2 (wrong answer; left by 6594de25, no regression): a move back drops a higher reading that only the other forwarder heard
Same promise. Script: move-back-drops-a-higher-reading.sh. Monitor a reads 20 and stops. At f1, b reads 50 and stops. Back at f0, a reads 90.
The budget goes to 84,600 where b allows 47,000, and viewers take 48,000. 2 of 2 on wave4, 1 of 1 on wave2.
Cause, by reading: at f1 the lowest reading is assumed, so KnownReading.into takes b through `withSpoken`, which does not raise `link_stamp`. So nothing outdates f0's word, f0 never takes the table's higher readings, and the agent then writes f0's list over the ledger's.

Controls (03:08): sexton-1 showed 2 of 2, and passes without the moves, and also with the moves but without the withdrawal. sexton-2 passes without the moves.
sexton-2 also shows if a keeps running at f0 throughout (`monitors.py L "a=20 m1 b=50 -b m0 a=90"`, 1 of 1). A higher stamp alone may not mend that, since a is still heard.

## Covered without a find (wave4)
- monitors.py, real monitors: 4 other sequences, 46 checked steps, with moves, withdrawals and restarts. curator's script passes (1 run).
- 05865ac4: usher's late call passes after a takeover and after a forwarder's restart (1 each). web.py: 36 tunes without ids on old connections, over 3 faults, were all served, with no loop of 307s.
- 7225066f: notary's script passes (1). 8d2cd6ae: notary's script with --standby passes (1).
- 91074dc1 and 7a3a3d82 were only read.
- Tests: I saw none loosened. 6594de25 changes OwnReadingTest's expected list to add two repeated messages, and it is still exact. I did not read its change to AgentRig.

## Leads, not run
- 05865ac4: a WebSocket whose pings have stopped (dated reports) and that outlives a new opening should get 503 and be closed at its first tune without an id. A closing page's leave without an id on such a connection would be lost until expiry.
- 7225066f: a calling HTTP player, on a copy of the disk from before its lowering (listed in the README).
- 6594de25 with clocks that differ between forwarders. No mixed load with random faults was run.
