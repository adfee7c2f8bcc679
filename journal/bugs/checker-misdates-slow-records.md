# The checker misdated records behind a slow commit

**Found by** the `stress` tester, a model, while tracing the `priority` findings of starved controllers.

**How it showed.** Three of four lowerings that the checker blamed had been planned 6 to 14 s before their install, on reports that did justify them.

**Cause.** Unless the scenario names a fault, the checker assumed that a record was planned within 1 s of its arrival. Starvation is no named fault, so it judged a late record by reports that its planner could not have seen.

**Fix.** `RecordDates` compares each record's `wall_ms` with its arrival. The quickest record since the last fault gives the offset between the leader's clock and the lab's, so the history needs no common clock. A record that took over 0.5 s longer than that is judged by all reports since it was planned.

Two simpler ways were rejected. Dating a record only against the last of its install misses a slow record that comes alone. Keeping one offset for the whole run lets one controller with a fast clock widen every later window, so the offset is forgotten at each fault.

This makes the checker trust a field that the product writes. A product that backdates its records could widen the window for `priority`. It could not hide a late raise, which is timed by deliveries.

**Test.** `LoweringTest.aLateRecordIsJudgedByTheReportsOfItsOwnTime`, which also shows that the same record is a finding if it was planned after the link had recovered.
