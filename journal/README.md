# The journal

Each note records one design decision: the problem, the options with their numbers, and why one won. A note describes the code as it was when the note was written.
[The manual](../README.md#manual) describes the present.

The pages in `internals/` are different: they describe the present workings of [replication](internals/replication.md), [the site protocol](internals/site-protocol.md), [the planner](internals/planner.md),
[the link filter](internals/link-filter.md), [the agent and forwarder](internals/site.md) and [the lab](internals/lab.md), in more detail than the manual.

## Planning and promises

- [planner](planner.md): A knapsack is solved level by level, and an exact search checks each cut.
- [entitlement-and-fit](entitlement-and-fit.md): What a viewer is entitled to is decided apart from who gets it, so no pass edits a finished plan.
- [one-thing-per-record](one-thing-per-record.md): While the budget binds, a record does only one thing.
- [refusals-in-a-shortage](refusals-in-a-shortage.md): Why so many requests are refused in a deep shortage, and in what order.
- [site-fallback](site-fallback.md): A site refits a link cut by itself; the options that lost, and where its time goes.
- [planning-a-fallback](planning-a-fallback.md): A fallback plans for cohorts, and costs about the moves of the central plan.
- [planner-speed](planner-speed.md): A cut was made cheaper without changing its decisions.
- [promise-conflicts](promise-conflicts.md): How the planner settles promises that pull against each other.
- [damping](damping.md): A viewer's link is damped with four reports and its past moves, since averages would break the 5 s rule.
- [uplink-damping](uplink-damping.md): A site's hold grows when its uplink flaps.
- [score-model](score-model.md): The score's formula was checked against ratings, and kept.
- [what-the-site-holds](what-the-site-holds.md): When the ledger and the site disagree, the controllers plan from what the site holds.

## Controllers and replication

- [replication-library](replication-library.md): MicroRaft is driven as a step machine, with our own timers and storage.
- [succession](succession.md): Replicas agree on a successor, in place of waiting a random time.
- [site-as-sequencer](site-as-sequencer.md): Letting each site order its own records was built, measured and dropped.
- [held-declarations](held-declarations.md): Followers hold all that the leader holds, so a new leader asks for nothing.
- [record-pipeline](record-pipeline.md): How a controller batches and orders its planning.
- [log-layout](log-layout.md): All shards share one log, so one sync serves them all.
- [replication-bugs](replication-bugs.md): No replica trusts its disk at a start, and what random faults found in that rule.
- [absent-replica](absent-replica.md): Two replicas pledge to ignore an absent third, so that either can restart.
- [model-and-moves](model-and-moves.md): How stuck moves are ended, and what the model of replication covers.
- [slow-commits](slow-commits.md): Cuts and requests are planned on top of uncommitted records when disks are slow.
- [slow-controllers](slow-controllers.md): A slow link and a slow machine are detected apart, and both lose shards.
- [controller-gc](controller-gc.md): The controllers' garbage collector was chosen by its pauses.
- [controller-warm-up](controller-warm-up.md): Controllers rehearse cuts, so that the first storm runs on compiled code.
- [receive-window](receive-window.md): Links ask for a large receive buffer, because a small window stalled storms.
- [limits-that-grow](limits-that-grow.md): Epochs and versions are bounded by the clock, so that nobody can use them up.

## The site

- [link-monitor](link-monitor.md): The monitor reads the link anew at each kernel event, and repeats its reading in every beat.
- [freshness-gate](freshness-gate.md): The agent holds back a record whose measurements have expired, and asks for a mend.
- [noticing-a-cut-off](noticing-a-cut-off.md): A site holds requests back early, and refuses them later.
- [requests-across-restarts](requests-across-restarts.md): An agent never carries out a request that was made under another.
- [remembering-leaves](remembering-leaves.md): The ledger keeps the keys of recent leaves, so any agent gives a retry the same answer.
- [standby](standby.md): A standby meets the owner at the forwarder, and takes over from there.
- [several-agent-failures](several-agent-failures.md): Viewers check in with every standby, and silence carries over takeovers.
- [takeover-calls](takeover-calls.md): A new owner calls waiting viewers first, and a standby fits an operator's cut.
- [old-claims](old-claims.md): Why an agent of 0.1.0 cannot be refused at its claim, and what it may no longer take.
- [key-frames](key-frames.md): Tiers are switched at key frames that the forwarder foretells.
- [linux-bridge](linux-bridge.md): Steering a Linux bridge, and why its timer does not end a handoff.
- [lease](lease.md): Echoes of the agent's own time, by link and by UDP, let a site fall back under loss.
- [showing-a-fallback](showing-a-fallback.md): While a fallback stands, `why` claims no tier, and counts come from the site.
- [two-findings-that-were-the-labs](two-findings-that-were-the-labs.md): A dying process passed for a restarted one, and a simulated cut-off was wider than its record.
- [agent-speed](agent-speed.md): What made reports and moves cheap in the agent.
- [agent-overload](agent-overload.md): An agent measures its backlog in datagrams, and sheds reports before requests.
- [bursts](bursts.md): What limited mass channel changes and very large sites.
- [forwarder](forwarder.md): The forwarder saves before it delivers, in one log for all sites.
- [full-forwarder-disk](full-forwarder-disk.md): A forwarder with a full disk goes on from memory.

## Viewers

- [splicing](splicing.md): The receiver re-multiplexes whole frames, so that a player sees one stream.
- [shared-lines](shared-lines.md): The agent divides a line by lowering its screens' ceilings.
- [lost-picture](lost-picture.md): Quicker link filters lost less picture, but moved viewers too often.
- [ceilings-across-ladders](ceilings-across-ladders.md): A link state carries its spare room, so that it outlives a change of ladder.
- [tickets-and-replay](tickets-and-replay.md): Tickets carry their own proof, and site time stops replays.
- [viewer-clocks](viewer-clocks.md): The agent notices a slewed or sleeping clock, and makes the viewer learn the time again.
- [web-players-and-their-proxy](web-players-and-their-proxy.md): Each standard player gets its own CMCD set-up, and a proxy gives them one address.

## Operating

- [api](api.md): Every message is defined once, in protobuf, for the API, its client and the commands.
- [true-status](true-status.md): Status, explanations and the audit trail are worked out from the thing that they describe.
- [what-a-viewer-holds](what-a-viewer-holds.md): An operator is shown what a viewer holds, not what is committed.
- [audit-through-floods-and-restores](audit-through-floods-and-restores.md): Each kind of audit entry has its own room, and gaps are marked.
- [priority-overrides](priority-overrides.md): An override changes one viewer's priority, above its tickets.
- [revocation](revocation.md): Revocations are signed by the authority, and agents carry them to forwarders.
- [connection-limits](connection-limits.md): Whoever holds most connections loses the oldest.
- [other-peoples-files](other-peoples-files.md): How manifests, channel lists and addresses are read as others really write them.

## Testing

- [runtime](runtime.md): Nodes reach the world through one interface, which is real or simulated.
- [simulator](simulator.md): The real nodes run under one seed.
- [testing-upgrades](testing-upgrades.md): Earlier releases write the fixtures, and a script follows the changelog under load.
- [checker](checker.md): The checker takes the forwarder's deliveries as the truth.
- [passed-over](passed-over.md): Priority is judged for every record, viewer and better tier.
- [unread-reports](unread-reports.md): The checker learns of dropped reports from the kernel's counters, viewer by viewer.
- [checking-the-fallback](checking-the-fallback.md): How a lawful fallback is told from a broken promise, and the faults that this found.
- [independent-check](independent-check.md): A second check was written from the manual alone.
- [outside-check-fallbacks](outside-check-fallbacks.md): That check plays fallbacks, overrides and restores too, and measures starvation.
- [outside-check-of-failovers](outside-check-of-failovers.md): That check was extended to standbys, double faults and raises.
- [measuring](measuring.md): A run's summary is a function of its history.
- [generator](generator.md): How the lab plays two million viewers on a few cores.
- [link-models](link-models.md): Simulated links are read from a shared tape.
- [lab-faults](lab-faults.md): Network faults are made with proxies, which need no root.
- [baselines](baselines.md): Every doubt in the comparison goes to the baseline.
- [library-contracts](library-contracts.md): What reading the code against its libraries and formats found.

## Past runs

- [first-working](first-working.md): The first working version, against which later speed is measured.
- [time-to-fit](time-to-fit.md): Where a storm's time went in 0.1.0.
- [full-peak](full-peak.md): Release 0.2.0 with two million viewers.
- [faults-on-a-quiet-machine](faults-on-a-quiet-machine.md): Faults and bursts on one machine, against 0.1.0.
- [runs-of-0.2.0](runs-of-0.2.0.md): The figures and campaigns that the manual of 0.2.0 gave.
- [runs-of-0.3.0](runs-of-0.3.0.md): Release 0.3.0 with two million viewers, in turn with 0.2.0.
- [runs-of-0.3.0-one-machine](runs-of-0.3.0-one-machine.md): Storms, slow controllers and large sites on one machine, against 0.2.0 and the first working version.
- [comparison-runs](comparison-runs.md): The full comparison with the alternatives, on synthetic and recorded links.
- [the-age-of-a-claim](the-age-of-a-claim.md): Why the ledger keeps how long a claimant has been silent.
- [rare-claims](rare-claims.md): Three rare faults in claims, and a request that was never settled.
- [review](review.md): A newcomer's run and a design review.
- [open-findings](open-findings.md): What the checkers have found and nobody has yet explained.
