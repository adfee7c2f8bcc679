# Promises that were weakened, and pages that disagreed

A model that listed the promises of 0.6.0 found 22 places where less was promised than in 0.5.0 or in the brief (Y), and 22 where pages disagreed (Z). Another model read each against the manual, the journal and, where it says so, the code. Only Y9 was run again.

## Weaker than in 0.5.0

| Row | What was given up | Verdict |
|---|---|---|
| Y1 | A late declaration never overwrites a newer one, even without a `sequence`. | **No fix exists.** A source sends cut A, then cut B. A late copy of A is then the same bytes as a real return to A, which must count. Refusing unnumbered calls would stop released programs from cutting. The command and the console number theirs. |
| Y2 | An old forwarder's disk, a viewer behind a NAT, and the losses of Y15 were no longer called bugs. | **Restored** for the disk and a site that forgets: each is fixed or in the known issues. The NAT is [a limit](bugs/nat-hides-the-new-owner.md). **No fix exists** for two old disks and a restore, after which no surviving byte differs from a history without the write. |
| Y3 | A retry gets the same reason too. | **Restored** for planned refusals, which the ledger now keeps. **No fix exists** for those of an agent that reaches no disk ([the proof](bugs/retry-changes-reason.md)). |
| Y4 | Nobody is lowered to raise an equal, even under `max_groups`. | **It contradicts the requirements**, which ask for the least summed shortfall. [The fix was built](bugs/lowered-for-an-equal.md), and kept 0.9% of viewers from their goal. The planner's page now names this exception plainly. |
| Y5 | Shared loss moves nobody, even if the forwarder measures none. | **The cost of a fix.** The vote blamed sound lines and hid bad ones, and [no vote can be right](measured-upstream-loss.md). The 5% rule replaces the load that its false blame had shed. |
| Y6 | Any token can cut while the site's shard has a quorum, and at once after a restore. | **The cost of a fix**, that for revoked tokens. [No design has both](bugs/granted-token-needs-the-directory.md). |
| Y7 | An upgrade goes one node at a time, and has a way back. | The way back is **restored**. The order is **the cost of a fix**: one upgraded controller [stopped the other two](older-releases.md). Pictures stay on throughout. |
| Y8 | Groups always fit a shared line. | **Restored** for requests and moves. **No fix exists** for lowest tiers that do not fit, since nobody may be parked for a weak link. The manual also excuses a cut and a paced screen's trial ([the design](who-owns-a-lines-load.md)). |
| Y9 | A tune's old report decides nothing. | **Restored** [by a fix](bugs/old-tune-decides-the-tier.md), wherever a connection can time the tune. Undated reports at a proxy are a known issue. |
| Y10 | A socket without `after` hears of an expiry from any agent. | **The cost of a fix.** To a new agent, an idle page and one that has slept [send the same bytes](bugs/socket-hears-of-expiry-that-never-was.md). |
| Y11 | A site with room uses exactly the least uplink. | **The cost of a fix**, that for phones which [lost picture in fades](priced-rides.md). It costs about 2% of the uplink at large sites, and a cut or a request takes it back first. It is not forced, and reads against "spare budget is left unspent". |
| Y12 | Line breaks in cells, raises on undated reports through a proxy, three metrics' names, and monitors without a direction. | Three are **costs of fixes**: [rows were swallowed](bugs/stray-marks-between-a-rows-numbers.md), [old reports raised players](undated-reports.md), and a guessed direction missed shapers. The names were not forced, and are **not restored**, since going back would break the users of 0.6.0. Each has its upgrade step. |
| Y13 | A left group delays a join by 3 s at most. | **The cost of a fix** for [overfilled uplinks](leave-time.md). The wait passes 3 s only while the group really still arrives. |

## Weaker than the brief

| Row | Subject | Verdict |
|---|---|---|
| Y14 | Two million viewers | **Open.** Runs of this release broke promises at that size, as the known issues say. |
| Y15 | Silent losses | As Y2. |
| Y16 | A pending budget, a stream above its rate, a stalled stream | **No fix exists** for the first, since a cut-off site cannot hear of it and must keep its assignments. The other two exceed no committed rate. A stream's excess can be seen only after it begins, and the stall is a matter for the known issues. |
| Y17 | A stopped forwarder's handoff | **Restored** for the viewer, since the kernel stops the old group after 1.9 s if the new one flows. |
| Y18 | The slate, expiry, a dead forwarder, a dead lowest tier | The last is **fixed**. The slate and expiry are in the requirements, since promises 2 and 3 conflict without them. A bridge outlives its forwarder. |
| Y19 | A critical join is refused, holds last, regrouping lowers | The requirements settle the first two so, and `joins_may_park` offers the other side. A request that would regroup a higher priority downwards is now **refused**. An admitted viewer's link is still followed down at that cost. |
| Y20 | An old reading, `mtp`, a slewed clock | A reading is a declared budget, which the requirements never let expire. The samples behind `mtp` leave no trace in a call. The slew is [**open**](bugs/what-players-still-suffer.md). |
| Y21 | A cut-off site keeps its fallback | The requirements allow it. Taking it back would raise viewers onto a link that has shrunk. |
| Y22 | A stored join or raise is carried out over a shrunken link or port, and early cuts and raises can be lost. | The first is **restored**: an owner voids a record above the newest reading, and lines are judged on the tail's end. The losses, and the cases of several faults, are no longer just limits. Each is fixed, or is a known issue with a test. |

## Where pages disagreed

| Row | Subject | Verdict |
|---|---|---|
| Z1 | Early cuts | Only readings and committed declarations make one. The promises' page now names both. |
| Z2 | Upgrades | Both pages give one order, and the changelog has the way back. |
| Z3 | Silence | The promises' page says that an outage is no silence, and that one dead path cannot be told from a viewer that was switched off. That has no fix, since neither sends anything. |
| Z4 | A box's session | Its relay leaves for it, which the promises' page says. That page's list of ends now has an operator's stop too. |
| Z5 | Parking by a change of the network | The promises' page lists all three ways. A channel without an address has no tier that could fit. |
| Z6 | A waiting viewer's room | The rise is fixed, and the README no longer keeps a second list. |
| Z7 | Removing a lowest tier | The promise names this exception. The only other place is the slate, which promise 3 forbids while the tiers fit. |
| Z8 | The time to a raise | The planner's 8 s and 11 s are the whole hold plus 2 s. |
| Z9 | A founder that serves alone | It is now in the list of what can be lost. |
| Z10 | What a tier is charged | The planner's page names the exception. |
| Z11 | Equals and retries | The pages agree, as in Y3 and Y4. |
| Z12 | Joins that park | `joins_may_park` exists. The promises' page now says "by default". |
| Z13 | Pending moves | Ledgers, counts and the history show only what was delivered. |
| Z14 | A cleared override | It is `pending` until the site has applied it. |
| Z15 | Stopped monitors' readings | The ledger has them all, as a test shows. The internals' page is corrected. |
| Z16 | A moved port | A new port is guarded from its first packet. The moved one is a bug, and belongs to the known issues until it is fixed. |
| Z17 | Two reports | Both are true. A window of two lowers nobody, and the newest two of a full window may. The page now says "window". |
| Z18 | Unsettled requests | The limit is 20,000. The other went with the controllers' planner. |
| Z19 | Alerts | The page no longer claims the two labels, and gives both thresholds. |
| Z20 | `/runbook` | The page on security lists it. |
| Z21 | Unsettled requests in a run | Only the lab's page gives a time. |
| Z22 | `LINE_FULL` | Its explanation now gives both limits. |
