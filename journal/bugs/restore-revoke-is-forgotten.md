# A token revoked with `restore --revoke` works again after the next restore

**Found by** the tester `steward`, a model, as steward-3. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/steward`.

- **Harm:** hole. The revoked operator token gets `GET /v1/backup` (the master keys) once every site has reported.
- **Promise:** U4 and X5; security.md, "A revocation holds everywhere", and a restored cluster lacks one only "until a site reports". The audit trail calls it `token revoke`. One could read it under "what no site had heard of", but the site was connected and was never told.
- **Takes:** `restore b.json --revoke leaver`, the site reports and is served, and later a restore of that backup without the flag. `access revoke` cannot make up for it in between, since the token is no longer listed (from reading).
- **Cause:** `RestoredAccess.of` only drops the token from the list. Unlike `TokenCalls.without`, it adds no mark to `revoked_tokens`, so no site hears of it.
- **Script:** `restore-revoke-is-forgotten.py`. 2 of 2; the control (`access revoke` in place of the flag) passes, 1 of 1.
