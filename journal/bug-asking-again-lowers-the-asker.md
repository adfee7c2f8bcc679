# A viewer that asks for the channel that it has is lowered

**Found by** the model tester `tester-decision-fixes`. One way came with the fix for reversals under surfing, and 0.4.0 has the other. It is open, and no fix has been tried.

**How it shows.** A critical viewer repeated its request, and fell from 4,000 to 400 kbit/s for 5 to 7 s. Nobody got the room.

**Cause.** `Draft.seatFor` treats it as arriving, so it starts from its lowest tier. It then loses its tier to the going price, or, since that fix, if the tier ends in the last 3% at a restless site.

**What to try.** A request for the present channel should start with a right to the present tier, if that is still an option.

**Test.** `tools/known-bugs/site/asking-again-lowers-the-asker.py` and `tools/known-bugs/site/asking-again-is-priced-as-a-newcomer.py`, which are expected to fail.
