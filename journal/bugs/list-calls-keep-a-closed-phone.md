# Calls for the list kept a closed phone's session and its expired ticket alive

**Found by** the `screens` tester, a model, with `list-calls-keep-a-closed-phones-session.py`.

**How it showed.** The site still drew a phone's group 40 s after its player was closed.

**Cause.** Any call counted as a sign of the stream's life.

**Fix.** Only calls for the stream's own channel do. Calls for the list do not keep a ticket known either, which costs a check every 15 s.

**Test.** `PhonesTest.callsForTheListKeepNeitherASessionNorAnExpiredTicketAlive`.
