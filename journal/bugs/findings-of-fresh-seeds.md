# Rare findings of the simulation that were traced and left

The seeds from 77310000 were played on `1449edfa`. A seed repeats only on its own build.

## Two false alarms of the checker

The checker's code for both was as in 0.5.0.

**It takes a lower rate for a lowering.** Seed 9 of `codecs` failed on an intermediate build: a phone went from 800 to 400 kbit/s, "though it could have had 1500".
On that channel the phone scores 2.630 on 400 kbit/s of HEVC, and 2.620 on 800 of H.264. So the move was a raise. It took the last 400 kbit/s that the uplink's hold allowed, 0.3 s after a cut had ended, and the viewer got 4500 when the hold was over.
`PriorityRule.checkLowerings` compares rates, and a lowering gets no time for a hold. For the same reason it did not judge the viewer's earlier move from 400 to 800, which was the real lowering.
One fault is the planner's: it calls such a raise `CONSOLIDATION`, though it opens a group.

**It overrates what lower priorities need, and so misses a claim.** Seeds 77310011 and 77310199 of `codecs` report a refusal with room to spare.
In the first, a channel with `max_groups: 1` had phones and a tablet on 4500. All could fall to 800. `ChannelViewers` lets the phones fall to 400 first, finds the tablet's 800 a group too many, and charges 4500.
That is safe as a bound on what a viewer could have had. But `HigherClaims` needs a bound from the other side, and drops a premium viewer's real claim to 9000, which fitted with 24,600 of 25,000.
In the second, phones and tablets that share 800 are charged for a group of 400 besides. With viewers taken in falling order of their lowest tiers, both histories pass. That was a trial, and is no proof for all ladders.

**How they ended.** Both cures make the checker stricter. A move is now a lowering by its scores, and by its rates only where those are equal or the tier is gone, so the move from 400 to 800 is judged too. A cheaper tier that scores higher also counts as one that a viewer could have had.
`ChannelViewers` now searches for the cheapest plan in which the squeezed viewers stay or fall, so one figure serves from both sides. The two kept histories pass, and of 400 seeds of `codecs` from 77310000 only 77310196, below, broke a promise. `ScoresOutOfOrderTest` has the cases.
The search does not let a squeezed viewer ride a higher group, so a claim could still be dismissed. That errs towards a finding, and none has been seen.

## Two that are the controllers'

Both have a row in the known issues. `KeptRoomTest` and `ReturnAfterRestoreTest` play the seeds, less every event that could be dropped singly, so both rest on timing.
The first passes if the leader keeps time. It also passes if the fast clock of another site's agent does, which shows how narrow the case is. A plain script of the second (100 viewers, a cut, a restore and critical arrivals) passed on five seeds.

**Kept room outlasts its 10 s under a slow leader** (`codecs`, 77310196). The leader's clock ran 8.3% slow for 4.6 s. The holds' clock lost 0.3 s against the site's in that time, since a planner that tied the two discounts the site's leaps forward.
A refusal's room was still kept 10.23 s later, which was 9.94 s by that clock, and a lower priority was refused for it. 0.5.0 discounts leaps too, but we have no run of it that shows this.

**Requests lower viewers that are not yet measured** (`restore`, 77310077). A site came back to recovered controllers, and 148 records were delivered 82 ms after its mend. One lowered eight viewers from 800 to 400 beside an open group of 4500.
None of those records' 27 moves bears a ceiling, so the planner had no usable link state for them, and could not raise them. Moves bear ceilings again 85 ms later. So the queued requests probably overtook the digest; we did not confirm that in the leader.
0.5.0 fails the same seed in the same way.

Both tests stopped failing after unrelated changes, and neither bug had gone. Half of 32 other timings still showed the second, so its test now plays twelve. None of 169 showed the first, so `SlowLeaderTest` now plays its cause without a simulation.

## One of the planner's fuzzer

`FuzzCampaign 396 1 silence` fails with "a lower priority rose beside it", as it did before the planner had cohorts. A `basic` viewer goes from 1,002 to 3,713 kbit/s as its channel is regrouped, in a record that opens a group which a `standard` viewer could have joined and does not.

**Cause.** A critical viewer's link fell, and the fit put a premium viewer on 3,713, with the basic one riding along so that its own group could close. The review in the same record then granted the premium viewer 4,824. That left the rider alone on a group that nobody had been granted, which a fit spares as mere waste while there is room.
The judge of drafts saw it, and barred the basic rank. But a bar only stops offers, and this was none, so the third draft stood.

**Fix.** Before a draft is judged, a channel with a group of nothing but such riders is regrouped (`LoneRiders`). Barring the rank above as well would also have ended it, but would hold up the premium viewer for the rider's sake. The seed stays in `PriorityFuzzTest`.

Fresh seeds then showed a second way to such a group, in 2 of 9,000 (`rides` 88100541 and `wobble` 88100670). Where devices play different tiers, the cheapest set that serves two viewers can be one group above both. The fit chose that, and a higher priority's step no longer fitted without lowering those who had gained.
Regrouping cannot help, since it is the cheapest set already. So when a barred rank still opens a group of riders, and the record spends uplink, those riders are capped below it until the next survey, as on a full line, and the draft is made again.
After that, 15,000 other seeds of the five mixes had no finding in 5.7 million records.
