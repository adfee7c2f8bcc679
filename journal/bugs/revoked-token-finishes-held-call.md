# A revoked token finished a call that it had held open

**Found by** the `desk` tester, a model. It sent the headers of `POST /v1/tokens`, then a space each second, and the body 40 s after the token's revocation. It got a new operator token.

**Cause.** The token was checked before the body was read, and never again.

**Fix.** It is checked again after the body has come and the settings are confirmed. A change of the settings also requires its caller's token in the very version that it replaces, so one that loses a race with the revocation fails when it is tried again.
The tester also proposed a deadline for bodies. With the second check a held call gains nothing, so there is none.

**Test.** `SettingsGateTest.aRevokedTokenCannotFinishTheCallThatItHeldOpen`. The race with the revocation has no test. **Cost.** One more hash for each call.
