# The site refits a link cut by itself

## The problem

A link cut crossed the failing link twice and waited for a commit. At full peak that took 95 to 150 ms at p99 with a controller failing, and over a second
when the failure left no majority for a moment. A queue of 5 ms overflows after 9 ms. No tuning of the central path can get under its round trip.

## The design

The agent lays a fallback over the committed table, and the leader takes it in by a mend. [The manual](../docs/planner.md#the-site-fallback) has the steps. These were the choices
within it. Those marked "on paper" were not built.

| Choice | Other option | Why |
|---|---|---|
| A fallback is an ordinary record, applied to a copy of the ledger | A list of moves in a format of its own (on paper) | The planner, the budget check, the numbering and the forwarder's fan-out all work unchanged. A copy costs a few array copies. |
| The install repeats all of a standing fallback's records | Only the new record (on paper) | The log's replay, a restore and a standby's copy then need no history. Second cuts are rare. |
| Every message says that the site has fallen back, and the controllers then ignore its digests' reading | Digests keep the old reading until the mend goes (on paper) | A replica that had missed the mend would commit the old reading as a rise, right after the answer. |
| The answer numbers every fallen viewer anew | The answer keeps the fallback's numbers (on paper) | A number stays "the version of the record that placed the viewer". The viewer fetches the new one with its next report, so there is no second burst. |
| The forwarder ends a fallback if each fallen viewer is renumbered, gone or in the same group | It must be renumbered | A controller of the last release names only viewers that differ, and could have held a site for good. |

## The two further steps

**A standby falls back before it owns the site.** We had expected to need failure detection first. None is needed: a fallback only lowers, and the forwarder takes
one of each number, so a standby simply acts if the owner has not in 40 ms. In a fleet-wide storm every owner is that late, so a lane steps in for live owners at
only 40 sites a second.

**An operator's cut is passed on.** Followers apply large entries late, so a controller cannot tell whether the record is on its way. Each therefore passes the
declaration on at once, and the site does the waiting. We first let it wait 15 ms (`12056c12`), so that a healthy leader's plan, which has the measurements, would
usually win. At full peak it did not: 285 of 360 sites fell back all the same, and a storm's median was 36 to 44 ms. With 1 ms it was 25 to 28, so that stays. Those were
one run each, and the first storm and one with a second fault are left out of both ranges.

## Warm code

An agent runs the planner only in a storm. On one quiet 32-core machine, with 600 sites, 12 of them cut in each of six storms and a controller paused, three runs each:

| | First storm's p99, ms | Later storms' p99 | All six |
|---|---|---|---|
| `7b985e6`: the fallback alone | 182, 146, 143 | 27 to 45 | 167, 138, 138 |
| `f562595`: drills, the trap flags, and a flush before the turn ends | 35, 35, 44 | 18 to 27 | 29, 29, 40 |

The three changes were not timed apart. The first flush did not flush: a link wrote its queue only when the loop's turn ended, which was after the next site's plan.

## Where the time goes

We stamped each stage on machines of 4 cores, each with 150 sites, their simulated viewers and another machine's standby. Each lane had one or two cut sites. In ms:

| Stage | At best | Usual | What lengthens it |
|---|---|---|---|
| The reading reaches the plan | 0.2 | 0.5 to 4 | The lane's other cut site, a survey, or waiting for a core |
| Plan | 0.4 | 1 to 2 | Cold caches |
| To the forwarder, and its check | 0.3 | 0.5 to 2 | |
| Sync | 0.5 | 1 to 4 | Another site's sync |
| Delivery, and back to the agent | 0.3 | 0.5 to 6 | The lane is telling its other site |
| Telling 400 viewers | 1.3 | 3 to 6 | The kernel's loopback, and the woken viewers taking the core |
| All | 4.6 | 9 to 20 | |

No stage dominates, and the spread is several times the work. One undisturbed site meets both goals; a p99 over 60 sites on shared, half-speed machines does not.

## What failed

- **Raising the serving threads' priority** (`nice -15`) starved the lab's viewers: their lag went from 2.6 to 19 ms, and the p99 from 53 to 86.
- **Lowering the compiler's priority, with the viewers as a batch job,** gave a cold start of 88 s. The hosts were busy then, and the run before it had been poor too, so this proves little.
- **Taking the trap flags off agents and forwarders, with one collector thread and a quarter as many collections,** was to shorten the cold start at full peak. It took 49 s
  against 44, and the first three storms had a p99 of 169 to 262 ms against 80 to 139. The later ones were a little quicker.
- **Bundling the tellings** (UDP segmentation) would be quick in the lab, where a lane's viewers share one address. Real viewers do not, so we did not try it.

## Wrong guesses about safety

- We took a viewer's reported number for proof of a lost fallback at any time. A new agent that is still catching up sees higher numbers all the time, and asked for those viewers again.
- We padded versions past a lost fallback only when the controllers sent a snapshot. Records that were merely in flight bore the same numbers. The forwarder now says whether its table
  has come from the disk since the last install, and such a table is always mended first.
- We ran the whole planner and dropped its resumptions afterwards. It had parked others to make room for them.
- We dated the lease by when a frame was read, less the lane's own stalls. A paused agent still took old frames for fresh ones, and the lease is now dated by an echo.

[Checking the fallback](checking-the-fallback.md) has the faults that the simulation found.
