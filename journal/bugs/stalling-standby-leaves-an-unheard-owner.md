# A standby whose links kept stalling never replaced an unheard owner

**Found by** the project's own records.

**How it showed.** The owner heard the controllers, but they did not hear it, so it refused every request. If the standby's links stalled at least every 3 s, it never asked for the site.

**Cause.** A standby takes its own stalls for a sign that the owner's silence is only shared loss. The owner knew better, since it got no fresh echo, but the roster had no word for that.

**Fix.** An agent says on the roster that it is unheard. A standby that has itself been heard for 3 s then asks, whatever its stalls. The controllers still grant the site only after 3 s of the owner's silence.

A second fault hid the first. A probe's echo counted as being heard, so a site whose datagrams passed while its links carried nothing upwards left requests pending until those links timed out. Only a link's echo counts for that now. A probe's still renews the lease.

**Tests.** `LeaseTest.aSiteOfWhichOnlyTheProbesGetThroughRefusesRequests`, and `OwnerSuccessionTest.anOwnerThatIsNotHeardIsReplacedThoughItsStandbysLinksKeepStalling`. Neither was shown on real processes.
