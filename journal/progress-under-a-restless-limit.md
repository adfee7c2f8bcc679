# Progress under a limit that never settles

An owner repairs its tail by voiding it, and an opener by proposing again. Each try takes a round trip, and nothing bounded the tries. [A site could therefore stay far above its link](bugs/restless-link-is-never-fitted.md) for as long as the reading kept moving.

## The loops, and what ends each

| The loop | What ends it |
|---|---|
| A cut is stored, but the limit has sunk below it, so it is voided for a deeper one. | A cut or an opening that lowers the load is installed. Nothing behind it is, so no join is admitted above the link. |
| The same, but a receipt for an earlier append lets the cut be voided before it is even stored. | A cut that is only too shallow is not voided at all. |
| The readings are pushed through the API, so the replicas reject each cut as above the newest revision. | They store any step that settles no request and has a budget below the load before it. The promises always allowed that. |
| The limit flaps, so each cut has ended when it is stored, and each empty void is overloaded. | The third cut in a row is kept. |
| The table fits the flap's low point. At each high point the planner resumes or raises someone, and at the next low point that record has the whole tail voided, with the requests ahead of it. | After two voids in a row, a rise waits until the tail has been sent. |
| An early cut is refused by a failing disk, and its retry voids the stored cut that replaced it. | The forwarder goes on saying that its disk fails, so there is no retry. |

The fuzzer found the fifth, in one seed of ten, after I had taken the first four for complete. Its `RestlessLimit` moves the limit against each step just as that is stored. Random readings find none of this, since half of the tries get through by chance.

## What was not built

The first proposal was to plan to the lowest limit seen since the repairs began. It adds nothing. Each try is planned when the last is discarded, so once rises no longer disturb it, a further discard already needs a new low. It would also have put a figure in the ledger that no monitor then read.

Requests still wait while the limit sinks through the load in every round trip. Only a cut that is deeper than the link demands could let them through, and that would lower or park viewers on a guess. They hear `pending`, and each round lowers the load.

The cost is that the third dip within a few seconds moves viewers on a slow path, though it has ended. On a fast path all three do.

## The old gate and fallback, rule by rule

| In `InstallGate` or `SiteFallback` of 0.6.0 | On the chain |
|---|---|
| A step above the link passes if it does not raise the load. | It was lost. It is back, for cuts and openings only. |
| Ended cuts stop expiring after two mends. | It was lost, and is back. |
| After two expired answers, plan without measurements. | `plansBlind`. |
| A cut that follows a silence is doubted. | `mayDeliver`. |
| An expired record makes the next survey younger. | `onExpired`. The old gate left out a record that had waited for the forwarder, and the chain leaves it out only if the link closed. |
| Nothing is installed over a fallback but the answer to it. | `chained`, and an opening. |
| The forwarder refuses a fallback that it cannot save. | It was lost for owners' cuts, and [is back](bugs/unsaved-cut-is-delivered.md). |
| A standby cuts once the site has been over its link for 40 ms. | It was lost, and [is back](bugs/standby-leaves-the-cut-to-an-unheard-owner.md) with 200 ms. |
| A lane makes only so many cuts for living owners. | Left out, since the longer wait makes them rare. |
| A standby reads the table before it cuts. | It reads after a rejection. |
| A passed-on cut counts only after 2 s of service. | Revisions are committed, and count only in a fresh frame. |
| A fallback that throws is not planned again under that catalog. | Left out. The site is started afresh, with the alarm `site_failed`. |
