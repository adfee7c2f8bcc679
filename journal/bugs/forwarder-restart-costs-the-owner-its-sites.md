# On a thin link, a forwarder's restart cost a healthy owner some of its sites

**Found by** the `owner` tester, a model (`forwarder-restart-costs-the-owner-its-sites.py`).

**How it showed.** Two agents of 100 sites shared 5 Mbit/s. After the forwarder's restart, the standby had 11 of the sites.

**Cause.** A hundred grants and openings, and their repeats, filled the link. The standby heard of the owner's new epoch long before the owner did, found nobody with that epoch on the roster, and blamed the owner after 1.5 s.

**Fix.** [Paced links](../paced-links.md) end the repeats, and the script passed with those alone. But a grant can still take any time. So a standby no longer blames an owner that it has yet to see under a new epoch, while an agent pulses at the address that the grant names.
If that agent cannot reach the controllers, they give the site away after 3 s of its silence.

**Test.** `ReopeningTest.aStandbyThatHearsOfTheGrantLongBeforeTheOwnerLeavesItTheSite`.

**Cost.** An agent that is cut off just as it is granted a site is replaced after 3 to 5 s, where it was after 1.5.
