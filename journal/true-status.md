# Making status, why and the audit trail true

Using the release as an operator would showed answers that were confident and wrong. They had one root: each was worked out
from something near at hand (the last reason, the local replica, the call that was made) and not from the thing that it
claimed to describe. Figures here are from a busy shared machine.

## Lowered

The release counted viewers whose last move had the reason `BUDGET` or `PRIORITY`. A channel change overwrites that reason
while the viewer stays just as low. On a real cluster with 200 viewers at one site, about four channel changes a second and
a steady cut to 70 of the 114 Mbit/s needed, the count fell from 40 to 19 to 11 within a minute; 46 were below their goal at
the last reading. After a rolling upgrade of that same cluster it read 44, with 44 below their goal.

| Option | Why not, or why |
|---|---|
| Give joins under shortage the reason `BUDGET` | Still history. It misses a viewer whose link improves during the cut, and it changes what viewers are told. |
| Have the planner keep the count | Only the leader plans, and the count would sit on the path of every cut. |
| **Judge each viewer when asked** (`ViewerFit`) | One function serves the count, a site's "at goal" and `why`, so they agree. |

Judging costs 240 ns a viewer (1,000 made-up sites of 667, three quarters lowered, load average 50), on the loop where cuts
wait. I had guessed 50. With all 3,000 sites short that is half a second of CPU for each sweep, and each controller may sweep
four times a second. So a site with room for its highest tier and no viewer last moved for budget is not looked at, a page
ends after 10,000 viewers, and an overview reuses a count for 2 s unless the budget has changed.

The ledger's mark that a viewer is rationed is used twice, where the present says nothing: for a viewer without a measurement, and to tell a site that
is recovering from one where a viewer's link has just improved.

## The cap at the uplink

The obvious design, a field `uplink_kbps` in `Budget`, is unsafe in a rolling upgrade. An old leader would keep the unknown
field and plan up to the declared figure, and new replicas would reject that committed record as over budget. Clamping the
stored figure loses it when the uplink grows again. So the leader lists the uplink as an ordinary link reading, only while a
declaration exceeds it. Every release then works out the same budget from every record, old or new. Tried: 250,000 Mbit/s
declared under the release became 400 once upgraded controllers led, with the release's agent and forwarder still running.

The API refuses such a figure and does not merely cap it. The case that we met was kbit/s typed for Mbit/s: a cut was meant,
and a cap would have raised the budget.

## Readings

Making a reading stand only when `valid_s` is absent would have fixed few pollers, since the manual's example gave it. So
`valid_s` now says when the alarm comes, and lapsing has to be asked for.

A withdrawal marks the source's reading withdrawn but keeps the reading's sequence. Giving it the withdrawal's sequence, a time
in milliseconds, would have silenced for good a poller that counts 1, 2, 3. "Nothing to withdraw" is stored in the ledger
because a call is hedged: its second copy would otherwise always find nothing.

## The audit trail

| Option | Lists what did not happen | Can lose an entry | Slows a cut |
|---|---|---|---|
| Write it after the call (the release) | yes | yes | no |
| Write it first | yes | no | by a commit of the whole settings |
| Write it before answering, if committed | no | if the answer was `unknown` | the answer |
| **Put who and which call in the declaration** | no | no | by about 30 bytes a site |

Every replica reads the entries off the records that it applies. A list for each shard would be smaller than one for each site,
but a shard's snapshot is a series of site images, which old controllers must still read. Each controller copies the entries
into the settings once a minute.

The first version let a site forget all but 16 entries after 15 minutes, copied or not. Refusing declarations while the copy
lags would have made a cut depend on the settings' quorum. Instead the settings say when the last complete copy began, and a
site forgets only what is 15 minutes older than that. It keeps at most 500, as the trail does.

A snapshot written by 0.1.0 has only each source's newest declaration. Those are recovered; earlier ones cannot be, so the trail
gets an `incomplete` entry for those sites. A change of membership is in another log than the settings, so it is listed first
as unconfirmed. `controller gone` must work without a quorum and cannot wait for that, so the copy also lists any gone
controller that has no entry.

## Previews

`whatif` compared two fresh plans, and took any viewer on whom they differed for moved from its live tier. A live site in
shortage is not where a fresh plan would put it, so a rise "lowered" 8 of 323. Hiding moves down on a rise would be wrong too:
more room can let a higher priority's step fit at the cost of a lower one. It now runs the live planner twice on a copy, with
and without the change. `SiteReplanTest` holds a foreseen cut to the real one.

## Refusals that no record holds

A cut-off agent refuses by itself, so it now reports those refusals in its digests. I first told repeats by the highest number
seen. The simulated test passed, and the real cluster listed none: a restarted controller drops the first full digest, as it
has not yet read who owns the site, then hears the newest refusal, and took the rest for repeats. They are now kept by number.

## Alerts

Only a site's leader exported it, so one failed scrape resolved its alerts. Wrapping the rules in `last_over_time` alone keeps
a dead controller's last word firing after the site has recovered. Exporting every site from every controller triples the
series and breaks users' sums. So every controller exports the fleet by region, and the rules use old values only while no
controller at all is scraped. `cli/src/test/alerts-test.yaml` has both cases.
