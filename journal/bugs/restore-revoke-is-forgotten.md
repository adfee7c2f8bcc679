# A token that `restore --revoke` left out came back with the next restore

**Found by** the `steward` tester, a model (steward-3).

**Cause.** The flag dropped the token, but added no mark for the sites to keep.

**Fix.** It revokes through the same code as `access revoke`.

**Test.** `RestoredTokensTest.theSitesAreToldOfATokenThatARestoreLeavesOut`.
