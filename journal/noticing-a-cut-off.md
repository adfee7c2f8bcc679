# Noticing a cut-off

A site called itself cut off after 1.5 s without a served shard, and sent requests until then. A request that has been sent may have been
committed, so it can only stay pending, for the whole outage.

One shorter timeout would trade that against false refusals in every failover and every burst of packet loss. But two questions had
been sharing the timer, and only one of them is costly to get wrong.

| Question | Now | Cost of a false alarm |
|---|---|---|
| May a new request be sent? | Not after 250 ms unserved, or with no link open | None: it goes when the doubt passes |
| Must it be refused? | With every link closed; after 750 ms of silence on all; after 1.5 s if replicas speak but have no leader | A viewer must ask again |

In a failover the surviving replicas go on speaking every 100 ms, so only the old 1.5 s applies. 750 ms lets each link lose a segment
and its first repeat (200 and 400 ms on Linux). These limits were reasoned, not tuned on a lossy uplink.

Requests of the first 250 ms of a silent cut-off still stay pending. So do all requests if the site hears the controllers but they do not
hear it, since nothing in `Presence` says whom they hear.
