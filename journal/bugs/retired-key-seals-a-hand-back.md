# After a restore, a retired key can seal a hand-back

**Found by** the project's own records. It is open.

**How it showed.** On reading: whoever has a retired master key and an agent's certificate can make up that site's settings for a week after a restore.

**Cause.** Seals under retired keys count while the cluster is taking back.

**Fix.** None was built. Believing only the backup's live keys would do for one restore, since later seals are made under those too. But after a restore of too old a backup, sites are sealed under keys that the right backup knows only as retired, and their budgets and overrides would be lost. A sealing key of its own, which is not rotated with the tickets' keys, only moves the question to that key.

**Test.** `RetiredSealsTest` is an expected failure.
