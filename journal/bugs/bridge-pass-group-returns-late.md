# A passed group returned up to 10 s after the uplink

**Found by** the `network` tester, a model.

**How it showed.** After the uplink had dropped for half a second, TV was back at once, and a `--pass` group after up to 8.5 s.

**Cause.** Only the data plane answered queries, and it knows only TV. Passed groups were reported every 10 s. By the same cause, a neighbour's leave upstream would have stopped one until the next report.

**Fix.** The tap answers every query for the passed groups itself, even before the site has a table. They are also reported every second, since nothing counts their packets and so nothing would show a lost report.

**Test.** `KernelStateIT`, story `queriesAboutOneGroupAreAnsweredAndChangeNoVersion`.

**Cost.** One report a second, or one for each passed group in IGMPv2.
