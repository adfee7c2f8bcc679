# Undated web reports 4 s apart never count

**Found by** the `player-fixes` tester, a model. It is open, and no fix has been tried.

This is worse than 0.4.0, and came with [the bound on an undated report's age](bug-late-web-report-raises.md). A report on a kept connection is dated from the one before it, so a player that reports every 4 s stays on 7,800 kbit/s with a link of 2,500, and every answer is 200. The tester proposes pinging a socket every second, closing an HTTP connection that has idled, and answering `unmeasured`.

**Test.** `undated-web-reports-are-dropped-silently.py` in `tools/known-bugs`, which is expected to fail.
