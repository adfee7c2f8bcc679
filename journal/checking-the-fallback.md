# Checking the fallback

## The problem

A fallback changes what viewers hold with no commit, which the checker knew only as a broken promise. It must tell a lawful one from a cut-off
site that changes its table, with no word from the product.

## Decisions

**The ledger stays as committed.** The fallback is judged on the delivered table, with each ceiling at the present tier. Just before the answer,
the checker moves the viewers that it names to where they fell, so that the answer's gains and losses are measured from there. Doing that before every
mend of an install was wrong: after several cuts the earlier mends looked like rises.

**Numbers are per viewer.** The prototype's `durable` findings were held records numbered at or below the fallback. The promise is that a viewer's
assignment changes only by a later one, so that is right for a viewer that did not fall. The check was wrong. It now also requires each viewer's own numbers to rise.

**A fallback can be lost.** If the forwarder's disk and every agent fail before the answer, nothing left knows of it, and an old disk cannot be told
from a kept one. Keeping `fresh` would mean lowering every unmeasured viewer at each restart of a lone agent. So this is a stated limit, and the checker
requires only that no viewer goes on following the lost number.

## What the `fallback` mix found

With the fallback on, 1 of the first 400 default seeds failed, and 24 of the first 300 of the mix. About half were the checker's mistakes or the limit above.

| Fault of the product | Seed | Fix |
|---|---|---|
| A new agent fell back over an old disk, and reused numbers | 16, 45 | Only over a table that it has witnessed |
| A repeated restore wiped a standing fallback | 175 | The forwarder refuses it |
| A standby that had missed the second cut gave its number to other groups; the owner's answer was then refused for ever | 289 | No standby's fallback after the forwarder's link was lost; an agent follows what differs |
| Link states of fallen viewers were read against the ledger's tiers | 108; 5822 and 5868, default mix | No survey until the answer. Stopping only the leader's upkeep was not enough |
| An isolated controller passed on a cut that the leader lacked, so viewers fell and rose every 60 ms | 5020, default mix | One fallback for each declaration |
| Numbering a viewer again counted as a request, and so as a guess | 260 | It keeps its place |
| A committed cut ended a fallback, and raised a viewer unmeasured | 353, default mix | Only the answer ends it |
| After a restore, another agent's claims kept the owner from being asked for its ledger | 374 | Claims do not use its turn |
| An owner that had heard no answer to 16 installs restored an old disk to the version before them, and its fallback took the first one's number | 24500465 | No fallback until the installs that were on a closed link are confirmed |
| The standby's copy waited in the forwarder for up to 100 ms. The disk was lost after 6 ms and the owner paused, so the standby restored the table without it | 23700193 | A fallback goes to standbys at once. What their earlier wake-up costs in time-to-fit was not measured |
| Numbering a viewer again counted as its next request, which gave up the room kept for its refused one | 24000335 | A change with the same request, channel and priority leaves the reservation |

Still open: once a fallback is lost with every copy, a committed record can reuse its number for another group, and the viewer then ignores that
assignment (seeds 5216, 5317 and 5420; 5 of seeds 5001 to 5600 fail with this symptom). An agent notices only a number above its own. That [has since been mended](bugs/lost-fallback-number-reused.md).

## What it costs

Requests wait while a fallback stands. In `SlowSyncTest`, with controllers' syncs of 500 ms, time-to-fit is 21 ms, but requests take 1,844 ms at p99, above
the old limit of 1,550. With forwarder's syncs of a second they took 4,932 ms against a limit of 3,050, for no gain. A site therefore does not fall back
while its last install took over 400 ms.

Widening that limit by a sync hid two different waits. A request made while the fallback stood stayed in the agent until the answer was installed, and only then began
its own commit. That was needless: it now goes out with the mend, and is planned on top of the answer. A request that was already on its way is held back with its record
until the answer comes. Nothing shortens that but doing without the fallback. These are medians over seeds 1 to 20 of that test, with syncs of 500 ms:

| Build | Slowest time-to-fit, ms | Requests' p99, ms | Seeds over 1,550 ms |
|---|---|---|---|
| No fallback | 947 | 1,201 | 0 |
| A fallback for link cuts only | 865 | 1,354 | 4 |
| A fallback for all cuts | 72 | 1,612 | 11 |
| The same, and requests go with the mend | not read | 1,537 | 10 |

Leaving operators' cuts to the controllers would have passed seed 1, but at twelve times the time-to-fit, and link cuts break the limit by themselves. So the test has its old limit again,
and counts the wait of a request that a fallback overtook from that fallback. By that measure 3 of the 20 seeds failed before the change, with up to 1,830 ms, and none does now, with at most 1,288.
