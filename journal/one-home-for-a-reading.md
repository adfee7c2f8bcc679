# One home for a link's reading

Seven finds had one cause. A reading was a bare number that lived in four places: the forwarder's memory, its table, the agent and the ledger. Each place took whatever it was told last. It had no source, no date and no record of the whole link.

## The design

- **The forwarder's `SiteReadings` is the home.** It keeps the last reading of each monitor, with the whole link's rate, and the lowest counts. It saves them in the table's log.
- **A reading is dated** on the forwarder's clock, which every frame gives the monitor. One that took over 1 s is dropped, since the monitor repeats itself five times a second. Readings that arrive together count as their last.
- **What comes from a disk is `assumed`.** The agent never falls back for it, and never lets it replace a measured reading unless a monitor changed it later.
- **The controllers take an assumed reading by compare-and-set.** The forwarder says which reading its table held when this one came. If the ledger still has that one, nothing has happened since, and the saved reading is news. Otherwise the disk is old, and the ledger stands.
- **`Budgets.withTvShare` applies the share** to every reading, for the leader and for the preview.

## What was weighed

*An assumed reading as plain "unknown"* was the tester's proposal. It mends the old disk, but loses a confirmed withdrawal when the agent restarts together with the forwarder during a cut-off. *A date in the ledger* would order readings too, but every fallback and mend would have to carry it, and it rests on the forwarder's time of day. The comparison needs neither.

*Saving each change at once* would put a second sync ahead of a cut's fallback. So a change is saved with the next install or within 1 s, and only a withdrawal is saved at once. Saving with each install matters: otherwise a crash could leave a saved reading that is older than the table's, and it would pass for news.

*The whole link's rate in the ledger* changes at every cut, and a fallback would have to carry it. The ledger keeps the part of the link that the reading is, which almost never changes.

## What a second tester broke

The `site-fixes` tester, a model, read this design and found eight faults in it within twenty minutes. Five were worse than 0.4.0.

- [A lowered share committed records for ever](bugs/lowered-share-commits-for-ever.md).
- [A withdrawal of 0.4.0 was ignored](bugs/withdrawal-across-releases-answers-wrongly.md).
- [Timely readings were dropped as late](bugs/timely-readings-dropped-as-late.md).
- [An upgrade after a roll-back revived a reading](bugs/second-upgrade-revives-reading.md).
- [An old disk revived a replaced monitor](bugs/old-disk-revives-replaced-monitor.md).
- [A refused withdrawal took effect](bugs/refused-withdrawal-takes-effect.md).
- [A raised share missed a standing reading](bugs/raised-share-misses-standing-reading.md).
- [An empty disk ended a stopped monitor's reading](bugs/lost-disk-drops-stopped-monitors-reading.md).

## Cost

A reading takes one more turn of the forwarder's loop, which is microseconds. A monitor sends its first reading one round trip later. A site whose reading changes makes up to one more sync a second. After a restart of both agent and forwarder, the site does not fall back until its monitor has connected, which takes up to 250 ms.

## What is left

Readings that 0.4.0 pushed have no whole rate, so they keep their share until their next push.
