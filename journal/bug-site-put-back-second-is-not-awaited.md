# A site that a second change puts back after a restore is not awaited

**Found by** the model tester `tester-restore-fixes`. It was not run on 0.4.0, which hands back no overrides. It is open, and no fix has been tried.

**How it shows.** A revocation there was answered `not_watching` while the site was away. The site's own overrides then replaced it, and the viewer was admitted.

**Cause.** `SiteOrigins` awaits an added site only until the first change of the network.

**What to try.** Await every site that is added without an origin in this generation.

**Test.** `tools/known-bugs/restore/site-put-back-second-is-not-awaited.py`, which is expected to fail.
