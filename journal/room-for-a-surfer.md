# Room for a surfer

**The problem.** A model's stress test had one premium viewer step through the channels every 300 ms, at a site of 667 with half of its need. Over a hundred others moved, 250 times in 20 s. Ten such viewers caused 2,013 moves, and 22 for one viewer. A site counts as restless only when a seventh of its viewers change channel, so nothing damped that.

**The bounds.** The surfer must get its goal at once, as any asker does. No record may lower a viewer that could have stayed, so a fit cannot take room in advance. Whoever is passed over must be raised within 8 or 11 s.

**Not chosen.**

- The tester proposed that a visit gets only what costs others nothing. That makes a higher priority wait for lower ones.
- Calling the site restless has the same flaw, since newcomers there leave 3% unspent.
- A stated hold of 30 s or more would have been simplest, but the checker would have had to allow it. The hold that was built ends within the old promise.

**What each change gained.** These are the planner alone, on 20 seeded sites of 667 with mixed devices, for 30 s. Each row has the changes above it. A cell gives the mean number of others' moves, and the sites at which someone moved more than twice.

| | One surfer | Ten |
|---|---|---|
| 0.7.0 | 198; 19 | 1,457; 20 |
| Raises wait for a restless site's timers while a surfer's hold runs, and go first to channels that have not moved | 44; 12 | 633; 20 |
| Nobody moves up in a visited channel, and a fit takes last from channels that have moved | 21; 1 | 156; 15 |
| While one hold runs, any quick stepper is a surfer | 21; 1 | 106; 7 |
| Others follow a channel change into its group only at the next review. A channel's first move weighs 16, not 4 | 19; 0 | 101; 5 |

With TVs alone, as in the stress test, 0.7.0 has 270; 20 and 2,173; 20. The last row has 21; 0 and 123; 1.

**A wrong guess.** I took the reviews for the whole cause, as the tester had. With them held back, ten surfers still caused 633 moves. A fit saves uplink by moving a channel's viewers up into the visitor's group. The visitor leaves, the group is now theirs to pay for, and they are lowered a tier at a time.

**Weights.** A weight of 4, 16 or 1,000 for a channel's first move left 7, 6 and 4 of the mixed sites above two moves, and 5, 5 and 6 of those with TVs. That is noise, so 16 was kept, which still prefers a second move of one viewer to a first of a crowd.

**What is left.** Most third moves fall in the first second, before a second step shows who is surfing. The rest are of the last viewers of the lowest priority that has anything to give, whom the promise lowers first and no further than needed, and of raises whose time was up.

**Cost.** `compare` with `half-need.yaml`, seed 1:

| | Mbit/s | At goal | Lost picture | Score | Moves an hour | Reversals |
|---|---|---|---|---|---|---|
| 0.7.0 | 443 | 66.7% | 2.54% | 3.90 | 23.6 | 4.29 |
| Now | 443 | 66.7% | 2.52% | 3.89 | 23.2 | 3.40 |

A successor knows no surfer, and finds each again after two steps. `SurfersTest` has the counts, and plays pausing surfers against the oracle of `priority`, which found nothing in 600 seeds.
