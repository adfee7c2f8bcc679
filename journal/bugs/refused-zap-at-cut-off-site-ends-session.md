# A refused channel change at a cut-off site ends the session later, while it plays

**Found by** the tester `players`, a model, as players-3. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** lost session. A phone whose ticket has expired meanwhile cannot return; a box at a full site loses its room if another viewer asks in the 30 ms between (`--box` asks every 2 ms). Otherwise it rejoins at once.
- **Promise:** B3a, B5b, G9 (a refusal has no effect).
- **Takes:** a cut-off. The box or phone tries another channel for over 10 s, is refused, and goes back to its own, which plays. When the site returns, however much later, the session ends as "it left".
- **Cause:** `ProxyViewer.tend` sends a leave after `KEEP_LAST_MS`, even for `CUT_OFF`. The agent keeps a leave waiting (`AgentRequestQueue.dispose`), and the relay, being `asking`, never supersedes it, but plays `held` again. By the code, switching a box off and on during a cut-off does the same.
- **Script:** `refused-zap-at-cut-off-site-ends-session.py`
