# One row of the ports table killed the forwarder, and again at every start

**Found by** the `clients` tester, a model, with `long-viewer-number-kills-the-forwarder.py`.

**How it showed.** A box's row with a viewer of 17 digits ended the forwarder at a relay's next beat. The table had been saved as the last good one by then.

**Cause.** The reader took any positive `long`, and `SiteKey.issue` threw on the forwarder's loop. Uploads had the check, but outside the method that both kinds of table share.

**Fix.** The check is in `PortsReader.parse`. Refusing the saved copy in the same way would have kept a forwarder from starting after the upgrade, even where the row was no box and had done no harm. So the copy is read without such rows, and the file is refused with an alarm.

**Test.** `PortTableTest.aViewerThatNoTicketCanNameIsRefusedAndLeftOutOfAnOldCopy`.
