# A redirect made an old undated report fresh

**Found by** the model tester `clients3`.

**How it showed.** A tune by `curl -sL` waited 12 s at a paused owner, which resumed and answered 307. The next agent took its report for fresh.

**Cause.** The first agent knew how long the call may have waited, and did not pass that on. The next one dated it from its new connection.

**Fix.** `Location` holds `waited_ms` for an undated report, and the next agent adds it to the age. After several redirects the last value counts, since it includes the others. It needs no signature: a player that removes it could as well lie in the report.

Such a tune still [caps its own placement](tune-after-a-pause-loses-its-report.md), and its answer says `unmeasured`.

**Cost.** An agent of 0.4.0 ignores the argument. The time that a player takes to follow the redirect is not seen, like any time before it connects. A player that reuses `Location` for later reports makes them look older.

**Test.** `WebReportsTest.aRedirectPassesOnHowLongAnUndatedReportMayHaveWaited`, and the tester's script on a real cluster.
