# Links that several sites share

## The problem

In a trial with real video, two sites behind one link dropped 5 to 10% of their packets while both were `ok`. Splitting the link between them lowered four of six viewers on a link that was 41% full, since each site paid for groups that crossed it once.

The goals were that the union of the groups never exceeds the budget while nodes fail, that a cut above 60 sites is fitted within 150 ms at p99, and that the share at goal is within 2 points of the link's optimum.
The first is met. The second is not shown, and the third is missed.

## What to give each site

The first comparison was offline, with the lab's usual audience, 400 channels and its exact optimum. Each figure is the percentage at goal.

| Sites | Budget, of need | Optimum | Split by need | One set of tiers, with all 400 lowest open |
|---|---|---|---|---|
| 2 | 1 | 100 | 83.4 | 95.1 |
| 2 | 0.75 | 87.9 | 68.0 | 76.6 |
| 2 | 0.25 | 46.4 | 27.5 | 30.4 |
| 10 | 0.75 | 93.0 | 31.0 | 90.6 |
| 60 | 1 | 100 | 0, with 14% parked | 99.3 |
| 60 | 0.5 | 83.2 | 0, with 32% parked | 81.5 |

A split is hopeless beyond a few sites: 60 of them need 50 Gbit/s one by one, and 2.4 together. Holding the link to four tiers of a channel cost nothing in any case, so the sites' menus and knapsack serve as they are.
Opening only what is watched matches the optimum, but once 5% of two sites' viewers had changed channel, 0.8% of them all were on a channel that was closed. That is one change in six refused.

Keeping every lowest tier open cost two sites up to 16 points, and it cannot work for a list of single-tier channels that is larger than the link. So each site may also have a little room of its own, for lowest tiers only.
That needs no second constraint in the knapsack, just one test before an admission. The room is for 4 channels, and one more for each 200 viewers. That is an estimate: a site of 667 with one neighbour should ask for about three new channels in 5 s.

## What the product reaches

`SharedLinkQualityTest` follows a minute of channel changes, one review at a time. These are the points behind the optimum.

| Budget, of need | 1 | 0.9 | 0.75 | 0.6 | 0.5 | 0.35 | 0.25 | Mean |
|---|---|---|---|---|---|---|---|---|
| 2 sites | 2.8 | 4.2 | 7.8 | 3.6 | 0.9 | 5.5 | 9.4 | 4.9 |
| 10 sites | 0.9 | 2.1 | 2.4 | 1.5 | 2.6 | 4.0 | 0.5 | 2.0 |
| 60 sites | 0.8 | 0.8 | 2.8 | 2.8 | 0.7 | 4.5 | 5.0 | 2.5 |

The guess that room would close the gap was wrong. The cost is mostly in the lowest tiers of *watched* channels, which the optimum leaves closed when nobody is on them. With their cost taken off the optimum's budget,
the product is 0.5 points behind at 2 sites (2.7 at worst), and level at 10 and 60. The test asserts 2 points on that mean; its first form, 3 points from the plain optimum, failed at 2 sites.
Those tiers stay open, since otherwise a viewer whose line fades would starve until the next review, or for as long as one site is cut off.
What might close the gap is to let a site's room pay for them too. That does need a second constraint in the site's knapsack, and was not tried.
It would also cost promise 3. A deep cut of one site's own budget sends all its channels to their lowest tiers at once, while its neighbours keep the higher ones, and a room for a few channels would have it park the rest.

## Where the state lives

A link's sites are in different shards. These were considered, and not built:

- In the settings, every change would make every site compile a new catalog.
- A log for the link would need a home that survives changes of membership, and its own part in a restore.
- A ranked list of groups would let each site work out a cut alone, but its sets must nest, so a cut could never swap a dear tier for a cheap one.

So the link has no state of its own. Each site's replicas keep its grant, a write names the one that it replaces, and a round adds only after it has written to all. Any number of rounds may then race.
An operator's budget is a link reading at each site, which gave sequences, expiry, the audit trail and backups for nothing.

An early cut takes the newest revision's number without its grant, so an owner now reports a revision only once its table has the grant. Handoffs and the probes of dead tiers also take groups from upstream, and so keep to the shared ones.

## The time of a cut

| | From the call to `in_force`, ms |
|---|---|
| Simulated, with no cost for CPU: 60 sites of 10 viewers, 10 ms away, 20 cuts | 29 to 36 |
| Real processes, 60 sites of 667 viewers, as first built, 14 cuts | median 2,376; two answered `pending` |
| The same after the two changes below, 14 cuts | median 444; 263 to 1,105 |
| That again | median 605; 527 to 1,240 |
| In that run, every site's own budget with no link, 7 cuts | median 300; 200 to 448 |

The real runs had three controllers, four agents, two forwarders and 40,000 viewers on four cores of a busy machine, with only the JVM's quick compiler. They say that CPU decides the time, and not what it is on a machine for each node.

- A grant was a list of messages. Comparing it, to find the site's lineup for each viewer, took a third of the agents' CPU, and each delivery encoded it again. It is now bytes, and the last lineup is found by identity.
- The answer waited for the cut's round to open other tiers, and then for a whole further round. It now comes with the first reading that shows the link fitted.

The two were not timed apart. A cut still makes each site plan three records, for the declaration, the withdrawal and what is opened. Making the withdrawal an early cut by cohorts is the next thing to try.

With each site's own limits in the census, 14 cuts took 508 to 1,143 ms under a profiler, and cuts of every site's own budget 424 to 877 in the same run. Other work shared the cores.
Of 66 s of CPU in 20 s of that run, the census took 0.6 and the link's planner 0.2. The history took 4.1, and the sites' planners 2.0. So the link's own code is not what to tune.
A trace of 13 cuts, with sites of 20 viewers, showed each fitted by its first write. Roughly 30% of the time went to the census's read, 10% to the plan, 45% to that write, and 15% to the read that confirms it, which queues behind the next write.
Holding that write back would answer the operator sooner and raise the viewers later, so it was left alone.

On an idle machine of 32 cores, at `8e1e5afd` and with no added delay, 70 cuts took 105 to 234 ms, with a median of 137. Of those, 23 were over 150 ms, so **the goal of 150 at p99 is missed**.
The first 14 were slow, at 139 to 234. After them, the deepest cut of each round took 143 to 218, and three of the other 48 were over the goal. Cuts of every site's own budget took 54 to 71.

## What is left

- A site that is cut off freezes a full link, since all that it was granted stays paid for. Its replicas could refuse to store steps under an old grant, which would free the tiers above those that it carries.
- The checker does not judge refusals between sites, and allows any other wait 12 s.

## The census forgot each site's own limits

An outside test on real processes found seven faults that need no failure. The simulation had missed them, since its links met no site budget that lasted, no dead tier and no broadcast, and no rule compared one site with another.

| What happened | Why | Now |
|---|---|---|
| A site with a budget of 0 left its neighbour parked on an empty link. | Its parked viewers' channels were paid for first. | They are not counted, and get only what is left after pictures and rooms. |
| A critical viewer at a site of 3,000 fell from 2,500 to 1,000 for good. | The link opened 6,000 for it, and withdrew 2,500. | `SiteWishes` rations the site's budget first, and a viewer asks only for what that gives it. |
| A tier that was dead at one site lowered a viewer at another. | The link took the union of the dead tiers. | A kind of viewer has a mask of tiers in place of a ceiling. |
| A broadcast that needed 1,000 never began on a link of 3,500. | It was paid for beside the channels that it replaces. | Viewers count on the channel that they are due, and broadcasts come first. |
| A channel change in a broadcast's last 5 s was admitted and lost. | The way back forgot a channel that the link had not yet shared. | The request is judged by the site's room, and the viewer keeps its own channel until it can enter it. |
| At a broadcast's end, a port of 9 Mbit/s carried 18 for up to 0.4 s. | The survey gave no limit, since the broadcast's ladder could not overfill the port, and it outlived that ladder. | The limit is given whenever the ceilings could overfill the port on any ladder. |
| `why` called a closed tier one that the device cannot play. | It listed the granted ladder. | It lists the site's own, and marks what is closed. |

Capping each viewer at its site's budget would not mend the second. Two viewers may each fit a site of 7,500 at 5,000, and the one that loses there would find 2,000 withdrawn. So what one priority asks for must fit the site together.
That is two thirds of the census's CPU, which is then about 50 ms for 60 sites of 667 with only the quick compiler, spread over their shards.

On a link with no room for the broadcast beside the other channels, withdrawing comes before granting, so viewers see the slate in between. That took 45 and 51 ms in `SharedLinkIT`.

The wider mix then found two more things:

- A budget that rose in two steps waited out one hold after the other. Each level now has its own time.
- After a broadcast, a viewer whose lowest tier is dead comes back on the next, by design. The checker knew only the lowest, and so failed 2 of 200 seeds wrongly.

## Viewers at goal, as it shipped

| Sites of 667 viewers | At goal | With a split by need | In the link's optimum |
|---|---|---|---|
| 2 | 72.2% | 60.5% | 77.1% |
| 10 | 83.3% | 23.0% | 85.3% |
| 60 | 82.8% | 0% | 85.3% |

These are `SharedLinkQualityTest`'s means over seven budgets, from a quarter of the link's need to all of it. Nearly all the gap is the cost of lowest tiers that nobody is on, but that a fading line needs at once.

## Priority between sites is an open bug

The manual first narrowed promise 4 for these sites. Judged by the requirement, they break it with no fault, in three ways that `SharedLinkTest` now expects to fail.

- A premium join past its site's room is refused, while a basic viewer at another site has 5,000 kbit/s.
- A premium viewer waits for the review to take that tier, where the promise allows 2 s.
- A lone viewer stays below its goal of 5,000 on a link of 6,000, since the sites' room and its own lowest tier are paid for first.

We tried opening every lowest tier before any goal, with no room. That passed the first case and made the third worse: two viewers alone on a link of 9,000 stayed on 400, and two sites fell 3.8 points behind where the test allows 2.
The first and the third pull against each other in any scheme of grants. A site that admits without asking needs uplink set aside, and that uplink is then kept from somebody.
A fix must keep such a request pending while a round runs for it. It would still fail beside a site that is cut off, which may be using all that it was granted. That is a fourth expected failure.

## Paying for pictures

A link first paid for every device's lowest tier of each watched channel. With two codecs it then parked critical viewers with 600 of 3,000 kbit/s used, and with a dead lowest tier it kept viewers on that tier.
`PictureNeeds` (`fc38a9cd`) counts only what those who watch can really get. The same commit starts a broadcast on its lowest tier with a picture, since a tier with sound alone had kept its viewers.
