# Most of the controllers' own alarms were missing from the history

**Found by** the `history` tester, a model.

**How it showed.** `status` showed five alarms for a site, and its timeline none of them.

**Cause.** The history had a short list of its own.

**Fix.** Both go by `SiteAlarm` and the same `SiteState`. The history keeps all that stand, since hiding the lesser, as `status` does, would read as its end. A replica that has just started waits 10 s for a site before it calls that cut off.

**Test.** `RecordedEventsTest.theControllersOwnAlarmsAreRecorded`.

**Cost.** A shard's loop builds each site's state once a second, as one open console makes it do.
