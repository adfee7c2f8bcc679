# A full site never found that a lowest tier was dead

**Found by** the `tenant` tester, a model (`full-site-keeps-viewers-on-dead-lowest-tier.py`). A `critical` viewer stayed dark on a dead tier of 500 kbit/s, while a `basic` one kept 1,100 of another channel. The alarm said that no other tier came either, though the site had never listened.

**Cause.** A probe gets only spare room and [the silent group's own](lent-room-is-overfilled.md). Every other tier is dearer than a lowest one, so none was joined, no death was found, and the planner freed nothing.

**Why somebody must give way before the site knows.** A site receives only what it has joined. So a dead lowest tier and a channel that is off the air look the same until it joins a dearer tier. That tier may be sending, so the join needs room within the budget, and at a full site that room is some viewer's. Whatever the site does to find the dead tier, it therefore also does for the silent channel.

| Way, on reading | Verdict |
|---|---|
| Join the dearer tier for a moment, above the budget | It moves nobody, but overfills the uplink for up to a leave time. |
| The forwarder borrows a lower priority's group | Those viewers go dark, where a lower tier would have done, and no record says so. |
| A reserve for the probe | A reserve parks nobody, so a `critical` viewer would stay dark where all have lowest tiers. |
| **Tell the planner that the tier is dead, and take that back if the next is silent too** | Chosen. Priorities, budget and telling are the planner's as ever, and no format changes. |

**Fix.** `PresumedDeath` does that after 5 s in which other channels arrive and no other tier in service fits. It takes one channel at a time, the highest priority first. A site that can hear any other tier behaves as before. The alarm now says when the site has no room to listen.

**Cost.** At such a site, a channel that is off the air has its viewers moved, and others lowered or even parked, for about 2 s and for 10 s at most. A moved viewer whose reports show room keeps its new tier, as after any dead lowest tier, so a lower priority can stay lowered. The try comes after 5 s, and again after waits of 1, 2, 4, 8 and then 16 minutes, since the channel may come back without its lowest tier. A channel that returns during such a try has a live tier taken for dead, for up to a minute, while its viewers have the next one.

**Two tiers that die together** at first passed for a silent channel, though a third that did not fit lived. A try now presumes all the tiers that have been heard silent, and hopes for the rest.

| Way, on reading | Verdict |
|---|---|
| Climb the whole ladder in the first try | Viewers have a picture after about 7 s. But any channel that is off the air for 5 s would take its dearest tier's room from the others, and that is far the commoner fault. |
| **One rung for each try** | Chosen. The tries come as rarely as before. Viewers are dark for about a minute with two dead tiers, and three with three, while `channel_dead` pages. |

A site that has room for some other tiers never used to try. It now does after a minute, so a long outage costs it the same few seconds as a site without any. A try that succeeds is remembered, or each later retry of the dead tiers would be dark for that minute again.
`DeadTiersTest.twoLowestTiersThatDieTogetherAreLeftAtAFullSite` was the expected failure, and now follows the viewer to its picture and through that retry.

**Tests.** `DeadTiersTest.aSiteWithNoRoomForAnyOtherTierAsksThePlannerForIt` and the three after it. All failed without the fix, except the one that guards against trying for a mere stall. Their planner is scripted.

On real processes, the tester's `critical` viewer had the next tier after 5 s. With the whole channel off the air and a line too narrow for that tier, both viewers were moved at 5.5 s and were back at 7.1 s. With a line that just carried it, both kept their new tiers for the 35 s that were watched. Each is one run.

**A regression.** The `signaller` tester, a model, restarted the forwarder during a try (`presumed.py --restart`). The new one took the ledger's word for a real death, so a live channel's viewer stayed parked for 66 s. `DeadTier.presumed` now marks it, and a restart drops it. That costs one more record when a death is borne out. `DeadTiersTest.aRestartEndsAPresumedDeath` fails without it.

**A wrong guess.** The waits seemed not to double. `FakeSwitch` keeps an idle flow's count for ever, so the meter, which forgets it after a minute, took it for new packets. The kernel drops such a count after 30 s, and the test now does too.

With two dead tiers, on real processes, a `premium` viewer had the third after 68 s, and after 61 s where the site could hear the second. Each is one run of `tools/rechecks/two-dead-tiers-are-left.py`.
