# Renewing an owner's certificate opened all its sites again

**Found by** a model that ran the `upkeep` tester's `renewal-fails-over-to-the-standby.py` again, on sites that plan.

**How it showed.** Each renewal gave the site a new epoch, which the script counts as a takeover. It was listed as [the old bug](renewal-fails-over-to-the-standby.md) come back, but no standby took anything, and there was no alarm.

**Cause.** A tenure ends with the link to the forwarder, since the forwarder may have restarted, and calls may be lost. A renewal replaces that link. So every site was claimed, stored whole and renumbered, and its requests waited for that.

**Fix.** The lane moves over with nothing lost (`LinkRenewal`). It waits for the old link to speak once more, holds new calls until that has answered the earlier ones, and then reads each table on the new link.
A table that is not what the site expects is handled as another agent's install would be. If the old link does not finish within a second, the sites are opened again as before.

**Test.** `RenewedLinkTest`, for which simulated machines can now renew their certificates.

**Cost.** Once for each renewal, installs wait for one sync of the forwarder. A cut does too.

`EnrolmentIT` has certificates of 30 s again, and then showed [a false alarm](renewal-raises-a-false-alarm.md). It had no takeover, so we did not see [its one takeover](../enrolment.md), and cannot say that this was the cause. An opening does leave a standby 1.5 s to blame an owner that is slow to hear of its grant.
