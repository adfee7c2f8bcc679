# The review after a cut

**Problem.** A cut is planned without measurements, so it only lowers. The next plan found its survey stale, took that for a takeover, and reviewed the site at once. That moved up to 15% of the lowered viewers a second time, onto higher groups that were still sent.
`FallbackGuardTest.itMovesFewerAtOnce` showed it. In a storm, all those reviews, records and datagrams also came in the same moment as the cuts.

**Decision.** The review comes 1 to 1.5 s after a cut, by the site's phase, unless the regular one is due sooner. Further cuts do not put it off.

The second move cannot be avoided. A cut that may be delivered before it is stored must raise nobody, and a viewer that could share a higher group may not be left below it for long.
Waiting for the regular review would take up to 5 s, where the promise on priority allows 2. So this changes when the moves come, and not how many there are.

| Four simulated sites cut to 30 and 50%, three seeds | At once | After a second |
|---|---|---|
| Viewers that the cut lowers | 1,476; 1,502; 1,489 | The same |
| Moves in the first 100 ms | 1,613; 1,644; 1,653 | 1,491; 1,503; 1,490 |
| Moves per viewer-hour, over 20 s | 133; 127; 139 | 126; 133; 135 |
| Share at goal | 0.557; 0.554; 0.558 | 0.546; 0.557; 0.567 |

**What we had not expected.** After an operator's cut at two quiet sites, the early review raised only 2 to 5 viewers, and over 30 waited for the next one, 5 s later. Now 15 to 35 are raised within 1.4 s.
Later reviews there regroup a few viewers until 21 s after the cut, with or without a fault. `AgentFailoverTest.aTakeoverMovesNobodyAtASettledSite` had taken the sites for settled after 12 s, and now waits 32.
