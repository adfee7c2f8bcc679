# Replicas by data centre

## The problem

The national event loses a data centre. With three controllers that is one controller. But [three did not start five million viewers](where-the-time-goes.md#five-million), and nine did.
Nine controllers dealt their replicas round by number, so half of the shards had two replicas in one data centre. Our first run of that size therefore killed only one of the nine, which is less than the event asks.

## What we do

A controller may name a *zone*. The first placement and every later move put a shard's replicas in as many zones as there are, and only then make the shares even. A controller without a zone shares its fate with none, so a cluster without zones is placed exactly as before.

| Choice | Why |
|---|---|
| The zone is in the directory, beside the addresses | The balancer runs on whichever keeper leads, and must know the zones of controllers that are down. An option of the process would not be there then. |
| A lost zone's replicas move to the other zones after three minutes, and back when it returns | Two living replicas survive no further fault, wherever they are. Three in two zones survive one machine's. |
| The founders take turns by zone | Skipping a member's own zone in the plain order gave the first member of each zone the most replicas. |
| The balancer tries every pair of a full and an empty member | The fullest and the emptiest may be in different zones, and then no move between them is allowed. |

`ZonesTest` covers founding, naming zones later, and a drain. `LostZoneTest` loses a zone of two and of three in the simulation, and six real processes did the same with no promise broken.
Leaders are not drawn towards any zone, and no alarm names a cluster of more than three controllers that has no zones.
