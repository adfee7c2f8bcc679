# A site that restarted on an old disk called a good ticket bad

**Found by** the `tickets` fixer, a model, in the rerun of [witness-2](old-disk-forgets-retired-key.md). The `chain` fixer, a model, traced and fixed it.

**How it showed.** A viewer watched on under a retired key. While its site restarted on a disk from before that key, it got three `BAD_TICKET` hints. A relay believes such a hint.

**Cause.** A retired key counts only for the members that hold it. The agent had the present keys from a controller, but its members and retired keys from the old disk, and judged by those until its opening.

**Fix.** While its table is only what a disk says, an agent answers `NOT_READY`, or 503, to a ticket whose key it lacks or that its session does not honour. A wrong seal under a known key is still a bad ticket.

**Cost.** A ticket that has really ended hears "not ready" until the site is opened. It gets nothing else meanwhile.

**Test.** `EndedTicketsTest.norIsItCalledBadBeforeTheSiteHasBeenOpened`, with and without the viewer on the old disk. Both cases were seen to fail without the fix. On real processes the tester's script now counts no such hint. The 503 has no test of its own.
