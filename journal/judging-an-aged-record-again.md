# Judging an aged record again, which lost

**Problem.** Behind starved controllers the checker reports viewers that were lowered though they could have shared a higher group. The simulation did not show it then ([it does now](backlog-at-the-sites.md)), in 24 runs of 667 viewers a site with slow disks, delays and a twentieth of a core, because it knows of those faults and dates records by them.
Real processes do. I held three controllers to one core with busy loops beside them, and played `short-evening` at 100 sites.

**Cause.** A ride on a higher group is a raise, and needs a report that is under 5 s old when the forwarder takes it. Once storing takes about 3 s there is none, so the owner plans requests without measurements. A viewer that must yield can then only go down.
Promise 5 demands that, and promise 4 is judged against reports that nobody could have used.

**Idea.** The owner has live measurements, so it could plan with all of them, and just before the install check each move again by the newest survey. Storing could then take any time (`0d500205`).

| One run each | Joins p50; p99, s | `priority` findings | `budget` findings |
|---|---|---|---|
| Voiding, four busy loops | 6.4; 25.0 | 268 | 0 |
| Judging again, four busy loops | 11.7; 31.9 | 182 | 13 |
| Judging again, two busy loops | 12.6; 33.3 | 195 | 15 |

The lab ran 81 to 262 ms late at p99, so these are rough. In the last run the second judgement failed 1,031 times, and 720 of those were a move for a viewer's own link that had swung back. Each failure voids the whole tail, so 439 voids still ended in planning without measurements.
I had guessed that about one record in thirty would fail, and overlooked that a slow tail holds thirty records. Planning without measurements also sheds load, since it writes no raises.

**Decision.** It was taken out. The cure is controllers that store in time. With commits of over 8 s no design could raise a viewer within the promised time anyway.
