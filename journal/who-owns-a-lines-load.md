# Who owns a line's load

## The problem

Testers of 0.6.0 found six ways for a `basic` screen to lower its `critical` mate, and as many to overfill a port. Most needed no fault. They had three causes.

| Cause | Now |
|---|---|
| Two parties each kept part of a line's load. The agent limited requests by delivered tiers and by guesses of what other requests would get. The planner checked only raises. | The agent says only what a line carries and who is on it. The planner adds up the load, in one function (`DraftedLine`), for requests and for every move. The guesses are deleted. |
| A line's rate was read by one rule for paced homes and another for reporting ones, and each took a screen's Wi-Fi for the line when the other kind was present. | Every screen shows only that the line carries *at least* so much (`LineReports`). |
| A share of a line looked like a measurement of the viewer's own link, so it started a hold-down and `why` blamed the player. | It has a mark in the link state, and a reason of its own. |

An earlier fix had given the planner the requests of ports with a rate. That had ended the channel changes, rides, slow commits and takeovers that overfilled those, and the ledger had gained each viewer's port. We extended it to all lines, and deleted what it replaces.

## Choices

| Choice | Other option | Why |
|---|---|---|
| A request lists its lines' screens | An index of ports in the ledger | A reported rate must come from the agent anyway, and the ledger is copied for every record in flight. |
| A reported limit goes stale with its request | Keep it, as a declared one is kept | It is a measurement, and `fresh` has no exception for those that only restrain. |
| Draft again after each priority is capped | Estimate the load under the caps, as before | The estimate took a cap for a tier. Under a new ladder it is none, and a critical screen would be capped with the basic one. |
| A mate's group is an asker's ceiling only if the asker would take that tier | Any group that the line carries, as on rated ports before | A ceiling includes the tiers below it. A phone would take its own goal, and open a group for which there was no room. |
| Undo a cap whose raise the budget denies | Leave it, as before | The hold-down used to space those tries. Without one, the mate would fall and rise at every review. |

## What came later

Three bugs stayed open at first: [a rate on a home's own port](bugs/rate-switches-off-the-reports.md), [silent screens](bugs/silent-screen-never-gives-way.md) and [streams above their rate](bugs/ports-ignore-a-streams-real-rate.md).

## What the fixes cost

These are from `tiercast compare scenarios/quality/three-screens.yaml --sites 2 --seed 4711`, each with its own release's lab. The second figure is for viewers that report only what they receive.

| | Lost picture, % | Reversals an hour | Moves an hour | At goal, % |
|---|---|---|---|---|
| 0.6.0 | 5.88; 6.13 | 2.68; 3.80 | 25.8; 27.4 | 87.1; 86.3 |
| This design, and all else up to `98b43b4c` | 6.25; 6.72 | 2.17; 3.42 | 21.9; 22.3 | 87.9; 87.7 |
| And the fixes for narrow homes, seldom screens and newcomers | 6.24; 6.72 | 2.16; 3.42 | 21.9; 22.3 | 87.9; 87.7 |

So screens move less, and starve for 0.4 to 0.6% more of the time. We did not find out which fix costs that. `compare` knows no ports with rates, so it says nothing of `JointOverflow`.
