# A viewer was lowered beside an open group, just after an outage

**Found by** a model, in one of 1,000 fresh seeds: `tiercast simulate --mix renewals --seed 920031` at `da84b887` or shortly before. Later code may play that seed differently.

**How it showed.** All controllers had been down for 6 s. A quarter of a second after their return, record 1296 raised one viewer, and lowered a standard one from 800 to 400 kbit/s. Its channel had a group of 4,500 open, which its reports allowed. It got that group 0.3 s later.

**Cause.** It is not traced, and no opening is involved. One guess is that the planner left its reports out, as it does after a record has expired.

**No fix was tried, and no test shows it.** It was found in the round's last minutes.
