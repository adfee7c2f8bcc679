# Four small wrong answers after the switch-over

**Found by** model testers, on real processes and by reading. Each has a test that fails without its fix.

**A delivery was missing from the history.** It was one of 225. A forwarder with a driver was killed with one install confirmed and the next on its way. The owner then doubted the whole reloaded table, and reported none of it as delivered, so the opening swallowed both records.
It now reports what was confirmed to it (`OpeningTest`). Our first three tests passed without the fix. The second record must be sent to the controllers before the first is confirmed, or it carries the report. The opening's version number showed that there had been a second.
If the agent dies too, nobody knows what the driver carried out, and the history dates those last moves by the opening.

**The audit trail said that a cancelled plan had started.** Restored controllers started the backup's plan before its site had handed the cancellation back. A start is now read off the budgets that the site has delivered (`LostDeclarationsTest`).
Holding starts back until the site reports was the other way. It would have paged for a site that is away for planned maintenance.

**An HLS stream that was opened again kept its first device.** The relay sent a new device only with its next request, and the same channel needed none. It now asks until that is admitted (`PhonesTest`).

**`compare` planned an operator's cut with measurements,** which no site does any more. It now fits every cut as a site would (`ComparisonTest`). `FallbackGuardTest` used that path as its yardstick, and now builds its own.
We first moved that test to the planner's rig. There, at a settled site, the unmeasured cut made about 3% more moves in its first second than the measured one, with the score within 2%. So moving fewer is a property of the lab's audience, and not of the cut.
