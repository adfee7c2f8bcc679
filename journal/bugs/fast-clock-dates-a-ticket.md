# A ticket dated by a fast clock outranked later ones

**Found by** the `audit` tester, a model (`fast-clock-ticket-outranks-later-ones.py`).

**How it showed.** One controller's clock was two minutes fast, and another was down. The healthy one issued a `critical` ticket. With all three back it issued a `basic` one, and the viewer stayed `critical`.

**Cause and fix** are those of [the deleted rules](fast-clock-deletes-rules.md). A ticket is now dated by the common time, and still expires by the cautious one, so a slow clock issues none that has expired already.

**Test.** `ClusterClockTest`, and the tester's script.

**What is left.** Two clocks that have never been seen to agree cannot be told apart, and the slower is taken. If that is the wrong one, a ticket from that spell loses to those issued shortly before it. The faster would have let it beat all tickets to come, for as long as the clock was wrong by.
