# A healthy player that caught up with the live edge was lowered

**Found by** the model tester `player-fixes3`. It came with [the rule for a draining buffer](narrow-link-starves-a-cmcd-player.md), and was in no release.

**How it showed.** Real Shaka, with the set-up of 0.4.0, was paused for 4 s on loopback. It then played a tenth faster for half a minute, and was lowered from 3,000 to 2,000 kbit/s.
A scripted player was also lowered after one seek, when its reports came every 1.02 s and its segments every 2 s.

**Cause.** `BufferTrend` took falling peaks for a narrow link, unless the call had a `pr` above 1. The set-ups of 0.4.0 send no `pr`.
In the second case the beat between reports and segments gave the four small falls, and the seek gave the size. Each had a guard, but the two together passed both.

**Fix.** The rule is undone: `BufferTrend` is deleted, and nothing reads or sends `pr`. A player a tenth too fast and a link a tenth too narrow give the same calls, so the rule was a guess.
The old bug is the lesser one. It only delays the lowering of a player that does not step down by itself, and the three standard players do.

**Rejected.** Asking for an explicit `pr=1` mends the first case and not the second. CMCD also tells players to leave the key out when it is 1.

**Cost.** A player that keeps its track on a link a little too narrow is again lowered only once it starves.

**Tests.** `CmcdTest.norDoesCatchingUpWithoutSayingSo` and `norDoesASeekWhileReportsBeatAgainstTheSegments` both failed before.
On a real cluster the tester's script passes, and none of its nine scripted players is lowered, the two on a narrow link included. Real Shaka showed the bug only in some runs, so the scripted players are the better proof.
