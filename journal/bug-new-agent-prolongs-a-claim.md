# A change of agent prolonged a silent viewer's claim

**Found by** the project's own records.

**How it showed.** Room is kept for a lowered viewer through 15 s of its silence. After a takeover it was kept for up to 5 s more, and after a lone agent's restart for 15 s more, so others were raised late.

**Cause.** The count lived in the owner's memory. A standby heard of it every 5 s, and a restarted agent never.

**Fix.** `LapsingClaims` follows the unmeasured viewers that the ledger marks as rationed. Each second of their count goes to the standby, or into the forwarder's note if there is none.

**What we weighed.** Passing on the date at which a silence began would take one message. But time in an outage is not silence, and a successor does not know when the last owner died, so it would end claims early. That is the worse error. For the same reason a carried count stops at 12 s: a viewer that comes back during the change needs time to be measured.

**Cost.** In a shortage, a lone agent writes its note up to twice a second while a claimant is unmeasured. Only 256 claimants of a site are followed at once, so that a mass silence does not multiply the briefs by five.

**Tests.** `LapsedClaimsTest`. Its two expected failures used a viewer without a claim, which the fix rightly ignores, so they now give it one. Their times are unchanged. `aViewerThatComesBackWhileItsAgentRestartsKeepsItsClaim` guards the other side.
