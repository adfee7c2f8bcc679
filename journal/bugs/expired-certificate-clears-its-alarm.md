# The `certificate` alarm went away when the certificate expired

**Found by** the `upkeep` tester, a model.

**How it showed.** Ten seconds after a site's last agent expired, `status` had only `site_cut_off`, which points to the link.

**Cause.** Only the forwarder raised the alarm, and its word travels through the agent that had just been shut out.

**Fix.** Each controller names the agents that it has seen expire. That was the tester's proposal, and by reading it would have worked about half the time: a guard remembered a peer only if its own sweep closed the link, and the agent's sweep may come first. A guard now also remembers a peer whose last link closes within the 30 days of warning, until it returns or is revoked.

**Tests.** `StatusDataTest.aControllerNamesAnAgentWhoseCertificateHasExpired` and `RealPlatformTest.aPeerThatClosesItsLinkAsItExpiresIsStillNamedUntilItReturns`.

**Cost.** Each controller raises its own alarm. A node that is retired in its last 30 days is named until it is revoked.

**After a restart.** That memory ended once all controllers had restarted. Learning from failed handshakes would last, but TLS shows a certificate before it proves the key, so anyone could raise the alarm. The ledger's owner now has its certificate's end. A renewal makes no new claim, so that date may be out of date, and it counts only for a site that the controller has never heard (`AlarmsTest.anExpiredOwnerIsNamedByControllersThatNeverHeardIt`). An expired forwarder shows only as `forwarder_down`.
