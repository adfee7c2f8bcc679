# Three faults of players that stay

All were found by the project's own records. None was mended; this is what was weighed.

**A retired key and a restart.** A member may watch on under a retired key, but a restarted agent cannot check its datagrams, and its session expires. The forwarder's note could keep the key, but a key is retired because it may have leaked, and the site would then go on believing it for every member. Keeping each member's own secret does not fit the note's 64 KiB. `DatagramsTest.aMemberWhoseKeyIsRetiredWatchesOnThroughARestart` is expected to fail.

**A raced copy of a report.** Whoever sees a report and gets a copy to the agent first draws the viewer's assignments away until its next report. The copy is the same bytes, so only a challenge to the new address could tell, and one who sees the viewer's traffic can relay that too. `DatagramsTest.aRacedCopyOfAReportDivertsNothing` is expected to fail.

**A link that is a little too narrow.** A CMCD player that keeps its tier's track on such a link reports the same `mtp` as a paced stream on a wide one, and is lowered only once it starves. One that steps down by itself is now [lowered](bug-cmcd-raises-viewer-past-its-link.md). A buffer that shrinks over many reports would tell the rest apart, but it rests on measurements older than 5 s.
