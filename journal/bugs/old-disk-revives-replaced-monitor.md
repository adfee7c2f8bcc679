# An old disk brought back a replaced monitor's reading

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** A forwarder returned with an old disk during a dip. When the dip ended, a withdrawn monitor's reading held the site down for good.

**Cause.** A newer table removed only the saved readings below its own. This one was hidden above the dip.

**Fix.** A snapshot that overtakes the reloaded table proves the disk old. Every saved reading then goes, unless that table has it.

**Test.** `LinkReadingsTest.anOldDisksReadingDoesNotHideBehindALowerOne`.
