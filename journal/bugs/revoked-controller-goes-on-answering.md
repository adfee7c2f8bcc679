# A revoked controller went on answering

**Found by** the `upkeep` tester, a model, who followed the manual's steps after a theft. The controller logged its own revocation and kept its API open. It issued tickets of a retired key, and gave a revoked token a backup.

**Cause.** Revocation only closes links, so the controller was cut off for ever, with frozen settings.

**Fix.** Most of it follows from [the gate](../confirmed-settings.md). But the calls that work without a quorum would have taken revoked tokens for ever, so a controller that knows of its own revocation answers 503 to every call that needs a token, until it has a newer certificate.
I left the profile alone: a 503 sends the client to the next controller at once, and the controller comes back under the same address when it is renewed.

**Test.** `SettingsGateTest.aControllerWhoseCertificateIsRevokedAnswersNothing`. **Cost.** A cluster of one whose certificate is revoked has no API until `keys renew`.
