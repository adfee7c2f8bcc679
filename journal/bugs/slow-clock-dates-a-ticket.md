# A controller that starts slow dates tickets too early

**Found by** the `centre` tester, a model (`slow-clock-dates-tickets.py`). **It is open**, and is a cost of [the fix for fast clocks](fast-clock-dates-a-ticket.md).

**How it showed.** One controller was down, and another started two minutes slow. Its `basic` ticket lost to an older `critical` one, and it said that a time 2 s ago had not come yet.

**Cause.** Of two clocks that it has never seen agree, a controller takes the slower. A restart forgets the time that was last agreed.

**Why the first fix stays.** The old bug deleted confirmed rules, and needed no restart.

**A lead.** The peer still has the agreed time, and could send it with its own. It came too late for a change of the controllers' messages.

**Test.** `ClusterClockTest` expects it to fail.
