# Taking out shared links and emergency broadcasts

Both were built after 0.6.0, and neither was released. **`2aed8faa` is the commit that has them**, with their tests and pages.
[shared-links](shared-links.md) and [emergency-broadcast](emergency-broadcast.md) record how they were designed. Channels' priorities, reserves, planned cuts, packages, stops, shared lines, rated ports and link readings stay.

## What showed that they were half built

Two testers, both models, ran them on real processes for about an hour. Most of their finds need no fault. The causes are from their reading of the code.

| Find | What happened | Cause |
|---|---|---|
| orders-1 | New addresses put 16,000 kbit/s on a link of 8,000 while one site was cut off. | A grant knew a group by channel and rate, never by address. |
| orders-5, orders-6, oncall-3 | Adding a site, replacing the sites or renaming the link set its declared budget aside. | A link's declarations lived only at the sites that it had at the call, under its name. |
| oncall-2 | A restore revived a withdrawn cut of a link. | Those copies were joined site by site, and the lowest counted. |
| oncall-4 | After a restore, a link took no cut. | It named a site that the restored network lacked. |
| orders-17, half of oncall-6 | A link's budget was listed as a reading that neither `budgets --cancel` nor 0.5.0 could withdraw. | It was stored as a reading, from a source with spaces in its name. |
| orders-7 | A smaller link parked a viewer without leave. | Sites put off a smaller uplink, but not a smaller link. |
| orders-2, orders-3, orders-4 | A join during a broadcast parked an earlier viewer at its end, or took a reserve's room. | The way back had an admission of its own, which lacked three of the planner's rules. |
| orders-8 | During a broadcast, a site put no change of the network off. | It looked at the channels shown, and not at the viewers' own. |
| orders-10, oncall-5 | Renaming a region, or `init` in place of a restore, ended a broadcast. | A broadcast was in the catalog but in no file, and knew its region by name. |
| orders-19 | A cut-off site whose agent restarted dropped its region's broadcast. | It took its region from the broadcast that had ended. |
| orders-9, orders-18 | A cut-off neighbour kept a broadcast from healthy sites, or kept them on it, and the answer did not say so. | An absent site's whole grant stayed paid for, and the answer went by budgets in place of viewers. |
| orders-20 | A viewer was shown another region's broadcast. | Behind a full link, it had been parked on the broadcast's channel. |

Each id names its tester, `orders` or `oncall`. orders-10 and oncall-5 also concern channels' rules, and the removal does not mend that part.

More was known before. Behind a full link, priority between sites was broken with no fault, in four cases that `SharedLinkTest` expected to fail. A viewer could dip to its lowest tier when its site's budget returned.
A link's cut missed its goal of 150 ms in 23 of 70 cuts. A cut-off site whose forwarder had restarted could show a broadcast past its end, and a broadcast's end was an exception to promises 1 and 5.

`bd3f6bf6` mended the `oncall` tester's finds while the removal was being made, by spreading a link's declarations among its sites. That goes too.
We did not try to mend the rest. They come from the designs, and a new design is a new feature.

## What the checks get back

- Every record but an early cut must again be stored before it is delivered. `unheard` records were excused from the rules on storage, cut-offs and declared budgets.
- Every change of channel must again follow a request, and no refusal is excused by a link or a way back.
- The independent check's part `orders` now judges priority at the six sites without a reserve. It judged two, and none after the first broadcast.

## What a sound design would need

**A shared link** needs an identity and one log of its own, for its declarations, its members and its grants. Grants must name addresses. A change of its size or members must be put off as a site's is.
Priority between sites needs a request to wait while the link is planned for it. Even then a cut-off site may use all that it was granted, so the promise has to be decided first: grants that run out take pictures from a cut-off site, and grants that last keep room from healthy ones.

**A broadcast** must leave the ledger of the viewers' own channels as it is, so that one admission, one put-off and one set of reserves go on judging it. The broadcast is then an overlay in the forwarder, with its own end, and needs no record to end.
Its tier must be paid for beforehand, as a reserve is, on every link on its way.

## The removal

It is one commit, since the diversion charged its moves to the link's grant, and the link's census counted the broadcast's viewers. Their field numbers were never released, so none is reserved.
One change that they caused stays: a rated port is given a limit whenever its ceilings could overfill it on any ladder. A tier's return to service needs that too.
