# A tune after a pause loses the bandwidth that it carries

**Found by** the model tester `tester-player-fixes`. It came with the dating of undated reports, and 0.4.0 does not have it. It is open, and no fix has been tried.

**How it shows.** A player left, stayed 6 s in a menu, and tuned on the same connection with `bandwidth_kbps` 2800. It was admitted at 7,800 kbit/s.

**Cause.** The tune is dated from the connection's last response. `SocketPings` stops for good after one dated report, and an HTTP connection is closed only for seldom reports.

**What to try.** Resume the pings when dated reports stop, and close the connection of a viewer that is not watching.

**Test.** `tools/known-bugs/web/tune-after-a-pause-loses-its-report.py`, which is expected to fail.
