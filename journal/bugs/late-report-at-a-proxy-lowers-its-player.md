# A report that had waited at a proxy lowered its player

**Found by** a model that listed the known bugs, from the manual, which stated it.

**How it showed.** A player's undated reports of a slow link reached the example proxy 8 s late, and lowered it. That breaks the 5 s rule.

**Cause.** We had [chosen](../undated-reports.md) to take a report that nothing can time as new, for moves down.

**Fix.** It does not count, like any other that may be too old, and its answer says so. That deletes the distinction between timed and untimed reports. A tune is still placed by its own report, since it is a guess in any case.

**Cost.** A player that reports through a proxy without dates is no longer followed down a failing link. Since 0.6.0 it was not raised either, and the changelog has the upgrade step.

**Tests.** `WebReportsTest.anUndatedReportThatMayHaveWaitedAtAProxyDoesNotCount` replaces the test that demanded the lowering. `tools/rechecks/report-that-waited-at-a-proxy.py` uses the real proxy.

## What is still open

A report that has waited inside its player, or at a proxy that adds no header, arrives as the same bytes at the same times as a prompt one. So an agent either acts on both or on neither, and the only fix is to ignore every undated report.

**We built that, and took it back.** It is one condition in `WebProtocolAdapter.reviewDating`. On real processes, a prompt player that made the calls of the manual's table stayed on 2,000 kbit/s after a cut had ended, and later on 7,800 with a link of 2,500. Today it gets 7,800 and 2,000. So the fix passes over every such player after every cut, with no fault at all, where the bug needs a stalled player or a proxy that ignores the manual.

`WebReportsTest.norDoesOneFromAProxyThatAddsNoHeader` is the expected failure.
