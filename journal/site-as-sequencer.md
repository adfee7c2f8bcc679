# The site as sequencer: an experiment

This branch replaces the shards' Raft logs with an order that each site keeps itself, far enough to run the storm. It is not safe
to deploy. The manual and the unit tests still describe Raft, and the controller's tests no longer compile.

## The protocol

1. Every message from a site names its *planner* and *backup*: the first two replicas, in the directory's order, that it hears.
2. The planner sends the site a proposal for the next version, unasked for a cut. It may plan on top of its own open proposals.
3. The site takes the first proposal that fits its sequence, and writes it to all three replicas.
4. A replica appends the write on the link's loop and confirms it once synced. With two confirmations the site installs it.

| Case | What happens |
|---|---|
| The planner has missed its pulses for 10 to 15 ms while a cut waits | The backup plans the cut. |
| A cut stays unwritten | The backup plans it after 35 ms, and the third replica after 70. |
| A request waits twice the usual time, at least 20 ms | The site asks the backup; at once if the planner has been silent on writes that long. |
| The planner's link closes, or is silent for 250 ms | The site names another planner, and goes back 3 to 4 s after its return. |
| A replica connects anew | Each site sends it a snapshot, spread over 2 s. |

The shards' Raft groups still run, empty. They say whether a shard is served and who answers queries. `/v1/leaders` names each
shard's preferred replica, so the lab counts that replica's sites as the failed ones, and reports no changes of controller.

## What is missing

- **A change of owner.** A claim is an ordinary record. A new agent must instead fence a majority and finish whatever its predecessor
  wrote. Until then, a restarted agent can get stuck, and two agents can fork a ledger.
- **Reading the log.** A controller starts a new log and is filled by the sites. Nothing is compacted, and a site whose agent is
  gone is not restored.
- **A cut-off site's budget.** It has no home, so the declaration is answered `unknown`, not `pending`.
- **Fresh reads.** A query sees one replica's ledger, which may trail the site or hold an uncommitted record.
- Relays, membership changes, restoring a backup, `tiercast synthetic`, a check of proposals at the site, a bound on writes
  that wait for a shard, the simulation, and a model check.
