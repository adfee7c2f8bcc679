# One fast controller had valid tickets refused everywhere

**Found by** the model tester `tester-record`. It came with [the fix for a wrong clock on an agent](wrong-agent-clock-judges-tickets.md), and no release had it.

**How it showed.** One controller's clock was stepped an hour ahead. For 2 to 3 s, joins with valid tickets were refused as `TICKET_EXPIRED`. While another controller was down, 144 of 230 were.

**Cause.** The agent believed whichever controller had spoken last. I had assumed that each tells the cluster's time, but a controller gives up its own clock only once two others have long disagreed with it.

**Fix.** `ToldTime` takes the middle one of the controllers that have spoken in the last 5 s. Between two, the agent's own clock decides. The tester proposed the earlier of two, but then a slow controller would admit expired tickets.

**Test.** `ToldTimeTest`. The tester's script passes. There is no cost.
