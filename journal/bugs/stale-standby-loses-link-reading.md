# A standby's outdated link reading replaced the stored one

**Found by** the tester `witness`, a model, as witness-10.

**How it showed.** The standby lost its link to the forwarder. A monitor then read a cut and stopped, and another site's reading was withdrawn. The owner and the forwarder failed together, and the forwarder returned on an empty or old disk. The budgets went from [5000, 100000] to [18000, 5000], and the first site carried 15,000 kbit/s on a link of 5,000.

**Cause.** Nothing ordered an agent's memory against the log. A reading stayed "measured" however long the agent had been away, and the opening wrote it over the log's. The budget had a date for each reading, but a withdrawal left none, and those dates go back with the forwarder's clock.

**Fix.** The forwarder already had a stamp that only rises. It now rises with every monitor's figure, never lags the table's, and is kept in the budget as `link_stamp`. Whatever no running monitor has confirmed gives way to a budget with a later stamp:

- An agent forgets its measured reading (`KnownReading.giveWayTo`), whether it opens the site or only follows it.
- An assumed reading's compare-and-set fails, even if the figure has come back to what it was.
- An opening takes the log's readings for the monitors that have not spoken, in place of inherited ones (`inherited_stamp`).
- The forwarder does the same when it gets that opening.

**What was tried.** A first draft compared figures and dates at the opening. It passed the tester's script, but by reading it left the outdated reading in a standby that does not open the site at once, and trusted the clock. With only the first two rules above, the tester's random model (`readings.py LAUNCHER 2 10 clock`) went from 14 wrong sites to 2: a withdrawn reading returned beside a running monitor's lower one. That gave the third rule. A variant with old disks and stepping clocks alone then had 3 wrong sites, where a date from a fast clock outranked a later reading. That gave the fourth, after which it had none in ten rounds.

One run of the model had 7 sites still at the old disk's figure 11 s after a restart of both agents. Two clusters shared three cores, and a like run logged `site_not_open` for some seconds. The same seed passed that round before and afterwards, and that one run was not traced.

**Tests.** `SiteLinkTest` and two in `LinkReadingsTest` (`theStampRises...`, `aTableWithALaterStamp...`). Each rule but the second was taken out alone or with others, and its test failed. The tester's script passes on real processes, with an empty disk and an old one.

**Cost.** Up to 9 bytes in each budget. A standby that has missed a reading makes no early cut for the inherited one until a monitor speaks, like an agent that has just started.
