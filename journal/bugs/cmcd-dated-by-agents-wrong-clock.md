# CMCD events are dated by the agent's own wall clock

**Found by** the tester `players`, a model, as players-6. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** wrong answer. With that clock 20 s behind, events 20 s old raise a player from 2,000 to 7,800, and fresh events of a starved player are thrown away, so it is never lowered.
- **Promise:** B5a, G1 (wrong clocks), W11. players.md asks for `&sent=` only if the *player's* clock may be wrong. The shipped set-ups always send it, so they are spared.
- **Takes:** one wrong clock, the agent's. Controller and players are right.
- **Cause:** `HttpCalls.cmcd` uses `System.currentTimeMillis()`, not the controllers' time (`SiteClock.wallMs`) as tickets do.
- **Script:** `cmcd-dated-by-agents-wrong-clock.py`
