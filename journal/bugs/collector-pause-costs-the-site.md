# Needless takeovers

**Found by** the project's own records, which counted 92 to 930 in a run on busy machines and one failure of `StandbyIT`. The `stress` tester, a model, traced one cause (`collector-pause-costs-the-site.py`).

**How it showed.** With 64 busy programs on the owner's core, the standby took the site inside a safepoint of 183 to 273 ms.

**Cause.** The forwarder allowed a first gap between pulses only 100 ms, and a healthy Java process stands still for longer than that whenever its collector waits for a core. One verdict served two ends. A cut wants a standby to act at once, and acting needlessly costs nothing,
since a fallback only lowers. A takeover costs every viewer a Hello and the site its measurements, on a machine that is just as busy.

**Fix.** There are now two verdicts. After 100 ms a lane is *late*, and its standby fits cuts in its place as before. After 500 ms it is *silent*, and loses its sites. Earlier gaps still stretch that to 1.7 s.
A killed owner's link closes, so it is replaced at once, and one that is asked to stop now closes its pulses' link in place of falling silent.

Two more judgements had as little slack, and we widened them by reading. An owner that said it heard no controller had 25 ms to take that back, and has 500. A new owner had 500 ms to appear on the roster, and has 1.5 s.

**What else we weighed.**

- The tester proposed real-time priority for the collector's threads. That needs a privilege that many sites and test machines lack, and does nothing for a throttled container or a stolen virtual core. We did not build it.
- We first built 1 s of patience. In simulation a request at a silent owner then took 1,028 ms, and the checker allows a takeover 1 s. Two paused agents in a row would also have used up a request's 2 s. 500 ms is nearly twice the longest pause that was seen, and needs no checker changed.

**`StandbyIT`.** It starts its nodes together, so the owner is still rehearsing cuts, with much garbage, while other processes start. We did not make the test itself fail, but played its start: four fresh clusters on two cores, each with 48 busy programs for its first 20 s.
0.4.0 had one needless takeover with real-time priority and one without, both because the forwarder no longer heard the owner. This build had none in either. With 12 busy programs neither build had any. That is a small sample, and agrees with the cause above.

**Tests.** `StandbyTest.aFirstStallOfSomeTenthsOfASecondCostsNoTakeover`, `norDoesSuchAGapInWhatTheOwnerHearsOfTheControllers` and `anOwnerThatIsAskedToStopIsReplacedAtOnce`.

**Cost.** A paused or powerless owner is replaced 400 ms later, and one that hears no controller 475 ms later. Requests and committed moves wait that long, and cuts do not: `AgentFailoverTest` keeps its 250 ms. Four limits in `StandbyTest` grew by 400 ms.
A first stall of over 500 ms still costs a takeover, as no other node can tell it from a failure.
