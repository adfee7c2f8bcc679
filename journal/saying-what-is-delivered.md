# Status says what is delivered, not only what is assigned

**The problem.** A model tester ran 0.5.0 as a buyer would, with real video. Three times the operator was told that all was well.

| What happened | What the operator saw |
|---|---|
| The top tier's encoder was killed, and the line carried nothing for 30 s | "It is at its goal", and the site `ok` |
| A viewer was missing from the ports table, and got nothing | The same |
| A full site refused 50 of 50 premium joins | `ok`, no alarm, and no more need in `whatif` |

All three have one cause: every answer was worked out from the ledger's members, and the ledger knows neither packets nor strangers. The forwarder did know of the first two, but said so only in the free text of a warning.

## A silent group

`SilentGroups` goes by the bridge's byte counters, once a second. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A rate far below the declared one | A still picture or a pause sends a small part of its rate, and is well. |
| One second without a packet, as the old warning had it | A slide show or a bursty sender would be dead every few seconds. |
| Learn each group's longest gap | One restart of an encoder would teach it to wait for the next. |
| **5 s without a packet, counted only while other groups arrive** | Chosen. |

Counting only such time keeps a cut uplink from killing tiers, also when its groups return one by one. A site with a single group cannot tell the two apart, and says so under another name, `uplink_silent`.
The class takes any pace, and `dead()` is the list that moving viewers off a tier would need. That would want far less than 5 s. A conforming transport stream carries a clock reference every 100 ms, so even seven packets to a datagram give one every 700 ms. This was not measured on real encoders.

## A viewer without a port

The forwarder sends its agents the viewers that its table has, and the agent refuses the others, since an admitted viewer cannot be sent away again.

**A wrong first thought** was to refuse everyone without a port. But a web player may fetch its video over HTTP, and needs none. So only boxes are refused. A web player counts as dark only if its ticket names a line; without that, nobody can tell how it gets its video.
An agent that has no list, as under a forwarder of 0.5.0, admits as before.

## Refused demand

The ledger already keeps each viewer's last refusal for 260 s, for retries, so nothing new is stored. One counts while its lowest tier still does not fit, so the alarm ends as soon as the budget is raised. The ledger keeps 1,024, so the count is a floor.
A refused viewer's link is unknown, and is taken to be good, which makes the need high rather than low. Refusals that the agent makes by itself are in no ledger, and travel as concerns in its vitals.
`short` stays ahead of `refusing` among the conditions, so that programs which wait for it still see it. The alarm rises under both.

## The time of a move

A fallback was dated by the commit that took it in, up to 41 s late in the tester's run, and a move that a mend made again was listed twice. A field in the record would outlive a change of leader, but mends are about to go.
So the replica notes the times in memory (`DeliveryTimes`), for display alone.

## The console's token

Each controller's address has its own session storage, so "Sign out" at one left the token at the first, and Back found it. Signing out on every return by Back was the other option. It misses a reload of the error page while the first controller is down, and signs out tabs that the browser has only put to sleep.
So the link takes the token along. `ConsoleIT` kills a controller, follows the link, signs out and goes back.
