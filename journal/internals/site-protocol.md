# The site protocol

How site agents and controllers talk. The messages are in
[`site.proto`](../../common/protocol/src/main/protobuf/tiercast/site.proto) and
[`ledger.proto`](../../common/protocol/src/main/protobuf/tiercast/ledger.proto).

An agent keeps one mutual-TLS link to each controller, and sends batches for many sites on it. Its certificate lists the sites
that it may speak for. A site belongs to shard `site % shard count`, which has three replicas and one leader.

## From the agent

| Message | Goes to | When |
|---|---|---|
| `Attach` | the leader | To claim the site. The owner repeats it to get ticket keys again. |
| `Digest` | every replica | Every 500 ms, at one of ten moments that a lane's sites share, and at once when the link's capacity changes. It lists only link states that changed. |
| `SiteRequest` | the leader | A join, channel change or departure. Numbered, and repeated until a record's `through_seq` covers it. |
| `Mend` | the leader | A record expired on its way, or the site has fallen back. It carries the whole table, from which the leader plans again. |
| `have_version`, `installed_version` | with every message | What the agent has received, and what its forwarder has confirmed. |

## From a controller

| Message | When |
|---|---|
| `Topology`, `NetworkConfig` | On connecting, and when they change. |
| `Presence` | Every 100 ms, and at once when a shard's leader changes. It says whether the shard is served, and how long its commits take. |
| `SiteRecord` | Once committed. The leader sends all; followers also send those that carry a budget. The agent drops repeats. |
| `SiteSnapshot` | In place of records that are no longer kept. |
| `SiteKeys` | With the first records on a link, and when the keys or the site's priority overrides change. For a viewer that is due another priority, the agent asks for its present channel under its present request key. |
| `revocations` | On connecting and when they change. Agents and forwarders send theirs too, and all keep the union. |
| `want_full_digest`, `want_snapshot`, `fenced_by`, `error` | In answer to a message. |

## A budget cut

1. The controller that receives a declaration sends it to all the site's replicas. A link monitor's reading reaches them in a digest.
2. The leader plans it ahead of all other work. The new budget and the moves that fit it are one record, and many sites' records are one log entry.
3. The leader sends the record once it is committed. Followers apply a large entry 30 ms late, or as soon as they lose their leader, and send the record too unless the site has it by then.
4. The agent reports `installed_version` to every replica, and the first to hear it answers `in_force`.

If the leader fails at any step, its successor already holds the declaration and the site's link states, and carries on without
asking anyone. A follower that holds a cut also [gives a silent leader less time](replication.md#succession). The answer is `pending` at once if the site has been silent for 1.5 s or its forwarder is down, and otherwise after
1 s without confirmation. After 4 s without a leader it is `unknown`, and the call is safe to repeat.

An expiry is judged by the middle one of the controllers' clocks, or by the more cautious of two, so one wrong clock cannot end a declaration early.
Records bear the leader's time unless two others keep putting it over a second out, since their dates carry a site's holds over a change of agent.

## Routine work

A leader plans for about a millisecond at a time: budget work first, then requests, then upkeep (changed links, recovery, a new
configuration). On a busy controller, requests and upkeep wait for the next 5 ms beat, and routine digests for up to 20 ms. A leader's shards
[share a thread](../sharing-a-commit.md), and so a write and a sync, until work piles up there.

While its budget binds, a site has a record for each request, and many in one entry. Until every controller has said that it reads such
entries, each takes its own. A site usually has one entry in flight. When commits are slow, a record waits only for the sync under way and for its own:

| Commits take | Then |
|---|---|
| 8 ms | A cut is planned on top of the site's uncommitted records. Each 5,000 viewers of the site add as much again to this limit and the next. |
| 50 ms | So are requests, up to eight entries deep. |
| 225 ms | Agents leave out their oldest reports, and the leader uses no measurement that would expire before its commit. |
| 2.5 s, or 512 KiB are uncommitted | Only budget work is proposed. |

A few times a second each controller holds a *drill*: it rehearses a declaration and its cut on a copy of one of its sites, so that the
first real storm runs on compiled code. `cuts_rehearsed_total` counts them.

## Owners

An agent claims a site under a random `clock_id`. The leader commits a record with a higher epoch, which fences the previous owner.
A [standby](../../docs/standby.md) names the epoch that it saw fail, and is granted the site unless a later owner has it. Otherwise it asks every replica every 2 s, and
is granted the site once the owner has been silent for 3 s, through two of those claims. A `clock_id` is never granted twice.

An agent whose `have_version` is ahead of the cluster's, as after a restore, is asked for its ledger by the leader, which it must reach
directly. Nothing is planned for the site meanwhile. The cluster first takes back [the catalog](../restoring-the-catalog.md) that an agent kept. It then adopts the ledger, and adds
the declarations that the site had not heard of. A ledger that has never had an owner is granted only to an agent that has read its
forwarder's table.

## Relays

An agent that cannot hear the leader sets `relay` and writes to a follower. The follower passes the message on, and sends all
the site's records itself for 2 s. Followers pass on requests, mends and new link capacities without being asked.
A digest that a follower has echoed, but the leader has not within 200 ms, is sent again through the followers.

## Limits

| Limit | Past it |
|---|---|
| 50,000 requests' worth of messages waiting for a shard | Link states are dropped; the replica asks for a full digest later. |
| 200,000 | Requests are dropped too, and the agent repeats them. |
| 300,000 | Whole messages are dropped. Declarations take another path. |
| A site's requests have waited 1 s to be planned | Joins and channel changes are refused with `OVERLOAD`. |
| 8,192 unsettled requests for a site | Later ones are dropped, and the agent repeats them. |
| 1,024 records or 256 KiB that a site has not installed | It gets a snapshot. |
| 32 MiB queued for an agent, 10 s of silence, or a malformed frame | The link is closed. |

Each replica remembers about four moves or refusals for each viewer (at least 1,024 for a site) for `tiercast why`, and ten minutes
of budget and load. The move that gave each viewer its tier is kept however old. A restart keeps those, a site's newest 256 moves and all since the last snapshot.

## Loading controllers alone

`tiercast synthetic` speaks this protocol for a scenario's sites, with no viewers, agents or forwarders behind them. It plays channel
changes and the `budget` and `tune` events, checks no promise, and stops its clocks when a record reaches the site.

```sh
tiercast synthetic init scenarios/controller-load.yaml --keys keys/controller-0 --data data-0   # for each controller
tiercast synthetic play scenarios/controller-load.yaml --keys keys/AGENT --controller H:P,H:P,H:P --share 0-1499
```

`tools/controller-load.sh NEW_FOLDER` does all of it on 16 cores of one machine, and adds CPU, memory and pauses.
