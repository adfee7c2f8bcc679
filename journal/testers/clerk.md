# Finds of clerk (wave1 is 209d8193)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. They use curator's `lib.py` and `rig.py`. Outputs are in `out/`.

## Second reading (76bf9f2f..29c47d5a, and today's changes)

| What | Verdict |
|---|---|
| `LinkBounds` (with `LineMates`) | **Looser, and stated** in checker.md. It hides no fault that I can see: the old checker did not know what a probe had said. But it always allows the product's worst headroom (3 times), where unpaced screens get 1.33 times if prompt and steady, so a wrong giving way between those passes. The rule for late reports beside paced mates is sound: it only removes an advantage. |
| `SiteReplay` | **Stricter for raises**: a named port is held to both its reports and its rate. It allows more lowering on a rated port, which is the product's new, documented rule. |
| `NeverDroppedRule`, `DurableRule` | The two lines only pass `site` on. The change is in `RequestEffects.isWithdrawnBy`: **looser, stated, and a little wider than the fix needs.** A join that is delivered, withdrawn, and *then answered ADMITTED without a second delivery* passes: the departure is excused, `heldWhenAnswered` is content with the first delivery, and `checkTold` skips non-members. The old checker said "lost its group without leaving". Confirmed with the checker itself (`story/Hole.java`: a channel change that is withdrawn and then told ADMITTED breaks no rule). I know of no product fault behind it. Mend: excuse an admitted request only if it is delivered again before its answer. |
| `StaleStandbyTest` | 2 s became 10 s: **the stated cost** of 884f5d9b. The test now passes through the takeover, so it no longer shows what its name says, that a standby puts a table back. |
| `OldForwarderDiskTest` | **Stricter**: one expected failure became two plain tests, and the other case is still expected to fail. The lost assertion, that a forwarder alone delivers, is the stated cost. 3,200 ms became 3,500 with no word that I found; no promise rests on it. 44115d5b only adds a test. |
| `DeadTiersTest` | **Stricter on the budget** (no excess at all). 420 to 2,900 ms at a full site, 250 ms of dark, and `--leave-ms 0` are **stated costs**; the site with room keeps 420. One small needless loss: `contains(4_500)` at every moment became "not empty, after the stall", so the probe's tier leaking to the viewer's port would pass. |
| `OwnerSuccessionTest` | "Silence adds up over takeovers" was reversed: **the stated cost** of b2a50d60, in promises.md. The successor pins the expiry between 255 and 275 s. The rest only adds. |
| `TicketDatesTest` | **As strict**: a helper was pulled out unchanged, and a test added. |
| `LeapingEpochsTest` | **As strict**: the old case (100) is kept, and one is added. |

## clerk-1: since a2f68a54, a live poller's cut lapses while the clocks are in doubt, and the link is overfilled

- **Harm:** wrong answer, made by the fix. A poller reports 10 Mbit/s every second with `"lapse": true`. Each renewal now gets 503, but the old reading still runs out. The budget goes back to 100 Mbit/s, and the forwarder delivers **48 Mbit/s on the 10 Mbit/s link** until somebody sets a clock. The only alarm about it is `clock`. By reading, the same holds for a timed cut that a script renews, and a new `down` with `lapse` is not taken.
- **Promise:** G1 (B2a under wrong clocks), S1, H11, H13; api.md lets a reading lapse only "if the poller falls silent". The journal's cost names the 503, but not this.
- **Takes:** the fix's own case: all controllers restart, one is gone, and one clock is over 5 s off.
- **Cause:** `BudgetCalls.readings` and `declare` refuse to *date* an expiry while `knowsTime()` is false, but `ClusterClock.earliestMs` goes on *ending* them. A cut that lasts too long was the safe error; a refused one is not. Either end nothing while renewals are refused, or take cuts and readings as before (or undated, to be dated once the time is known).
- **Script:** `live-pollers-reading-lapses.py`. 2 of 2; the control (clocks agree) passes, 1 of 1.

## clerk-2: in the same state, refused timed calls crowd out plain cuts and readings

- **Harm:** other (a cut is refused). Each timed call sleeps 3 s in one of its kind's places. With 10 lapsing readings a second, 9 of 19 plain `down` readings of *another* source got 429; with 30 timed budgets a second, 6 of 19 plain cuts did. The limit is 1,000 a second. Also the 503 lacks `no_effect`, so `budget --for` tries for 10 s and then says "the outcome is unknown... One copy may yet take effect", which is false.
- **Promise:** on-call.md, "A budget without an expiry is still taken"; the journal's "A reading that does not lapse is never refused"; `BudgetCalls`, "a cut waits for nothing but its shards".
- **Cause:** `Backend.awaitTime` sleeps inside `ApiAuthorizer.run` (16 and 64 places), also when the doubt has long stood, and throws `unavailable`, not `unanswerable`.
- **Script:** `timed-calls-crowd-out-a-cut.py`. 2 of 2 (wave1, wave2). The control (clocks agree) passes, 33 calls of 33.

## clerk-3: planned work that is previewed during a passing cut is called "no cut", though it will park viewers

- **Harm:** wrong answer, in plain use; older than today's changes. A cut to 3 Mbit/s stands for ten minutes. For a window of 4 Mbit/s *tomorrow*, on a site of 100, the console says "**This is no cut**: it raises the budget from 3 Mbit/s" and offers a calm "Plan 4 Mbit/s". `whatif 0 4 --at` says "0 lowered, 0 parked, 1 raised". Under 4 Mbit/s, two of the six viewers are parked. By reading, any standing cut also hides those whom it has already lowered or parked.
- **Promise:** S1, H17; `at_wall_ms` is "beside the budgets and rules that will stand at this time"; budget.js, "the button that makes it says whom it would harm".
- **Cause:** `Replanner.Later` moves only the *after* side to that time. `SiteReplan`'s `without`, `rise` and `budget_now_kbps` use today's ledger and budget, including declarations that will have ended by then. (`budget_now_kbps` is also 9d82f8f5's basis, so give the budget of that time its own field.)
- **Script:** `planned-cut-is-no-cut.py` (Chromium, 30 s). 2 of 2 (wave1, wave2); the control (the passing cut is 20 Mbit/s) passes, 1 of 1.

## clerk-4: a standby's refusals vanish with no gap if the owner keeps the site (with the mend 6cc56ef8)

- **Harm:** wrong answer, as curator-3. A standby stands in and refuses ten joins as `CUT_OFF`. Afterwards `events` has none, `report` says refused 0, neither lists a gap, and `why` says 404.
- **Promise:** Q4, Q6, Q3, O2. The README's remaining issue covers only an owner that is replaced.
- **Takes:** a cut-off, during which the owner is paused for some seconds, and then gets through first. No node dies, and the standby still has the refusals.
- **Cause:** only the owner's summaries reach `SiteReports`, and `NewsLog.onNewOwner` marks a gap only at a change of owner.
- **Script:** `standbys-refusals-vanish.py` (2 minutes), on 05865ac4, which I built as `head/`. 2 of 2; the control (the owner refuses them) passes, 1 of 1.

## Covered without a find

- **Curator's scripts.** curator-1 (`--cancelled`) and curator-4 pass on wave2, once each. curator-3 passes there with a standby (1 run) and fails with `--restart` (1 run); with the mend, `--restart` passes 2 of 2. A gap in the minute of return is where the refusals would have been (`gap-misses-the-cut-off.py`).
- **6b0803e2** (`big.py`, 2 runs): a 68 MB backup, with the launcher's own heaps, was restored, served and taken again. The first listing after the start lacked some shards, but named all sites as unknown; that is the first run's "BUG". Later listings were equal to the original.
- **a2f68a54** (`steps.py`): 96 timed budgets around forward steps of all clocks, or steps of one. All that were made after the step lasted their 12 s.
- **067f6999** (`redirect.py`): two restores in a row with the forwarder's disk lost; six viewers found the new owner through a standby both times. Equal bits were not forced.
- **a9cc8e69** (`pv.py`): 84 previews of reserves, cuts and rises matched what was committed.
- **9d82f8f5** (`console.py`, Chromium): 21 checks, with a budget of 0, a cut-off, a pending cut, a fallback, and a dead forwarder and agent.
- **f6f38fb1** (`restore-upgrade.py`): 4 of 4 pass on wave2, from 0.6.0 and 0.5.0, also with a second restore. wave1 fails, as it should.

## Leads

- After all clocks step *back* by 60 s, budgets made in the next 2.4 s are still dated by the old time, and had not ended when the run did, 5 s after their time (`out/steps-*`, one run). `mayPredateASleep` looks only forwards.
- At a cut-off site, a console's preview stays after another source's pending cut is withdrawn, and still says "The budget would be 7 Mbit/s" (`out/console-*`, once). `pending_budget_kbps` is not in its basis.
- Not done: a load run with random faults, a real sleep, a backup near 256 MiB, and previews of a rule with `--from`.
