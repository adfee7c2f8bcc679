# The journal

Each note records one design decision: the problem, the options with their numbers, and why one won. A note describes the code as it was when the note was written.
[The manual](../README.md#manual) describes the present, and [its architecture page](../docs/internals/code.md#working-on-the-code) leads to the internals.

## Key decisions

Read these first. They shaped the product most.

- [where-the-time-goes](where-the-time-goes.md): The tables of two million viewers, beside the limit, and what stands in the way.
- [the-site-writes-its-records](the-site-writes-its-records.md): Each site plans, and the controllers only keep its log; the options, the rules and what their checks found.
- [the-switch-over](the-switch-over.md): Both ways of planning were measured from one build, and where the winner is worse.
- [planner](planner.md): A knapsack is solved level by level, and an exact search checks each cut.
- [entitlement-and-fit](entitlement-and-fit.md): What a viewer is entitled to is decided apart from who gets it, so no pass edits a finished plan.
- [promises-that-were-weakened](promises-that-were-weakened.md): A verdict on each place where the manual promised less, or its pages disagreed.
- [promise-conflicts](promise-conflicts.md): How the planner settles promises that pull against each other.
- [site-fallback](site-fallback.md): A site refits a link cut by itself; the options that lost, and where its time goes.
- [damping](damping.md): A viewer's link is damped with four reports and its past moves, since averages would break the 5 s rule.
- [replication-library](replication-library.md): MicroRaft is driven as a step machine, with our own timers and storage.
- [succession](succession.md): Replicas agree on a successor, in place of waiting a random time.
- [replication-bugs](replication-bugs.md): No replica trusts its disk at a start, and what random faults found in that rule.
- [generations](generations.md): One design serves restores and recoveries.
- [one-cluster-one-name](one-cluster-one-name.md): `init` makes another cluster, which takes nothing from the last one's sites.
- [standby](standby.md): A standby meets the owner at the forwarder, and takes over from there.
- [key-frames](key-frames.md): Tiers are switched at key frames that the forwarder foretells, even if they are not in step.
- [relay](relay.md): How boxes that know only IGMP get one unbroken stream, and the ways that lost.
- [scrambled-channels](scrambled-channels.md): Frames that cannot be read keep their packets and their sender's clock.
- [repair](repair.md): The relay answers RTCP at the line's port, and what a report may count for.
- [first-picture](first-picture.md): A tier that the site lacks starts from a key frame that is fetched from upstream.
- [runtime](runtime.md): Nodes reach the world through one interface, which is real or simulated.
- [checker](checker.md): The checker takes the forwarder's deliveries as the truth.
- [progress-under-a-restless-limit](progress-under-a-restless-limit.md): What bounds each loop of repairs, and which rules of the old gate the chain had lost.
- [the-chain-at-full-size](the-chain-at-full-size.md): What two million viewers found that one machine could not.
- [runs-of-0.7.0](runs-of-0.7.0.md): Every run of 0.7.0, and where it is worse than its baselines.

## Where decisions are made

- [catalog-as-differences](catalog-as-differences.md): The catalog and the settings are sent and stored as differences, so that no change holds up a cut.
- [a-herd-of-handshakes](a-herd-of-handshakes.md): Beginning handshakes in turn gained nothing, and why they are now begun at a fixed pace.
- [site-as-sequencer](site-as-sequencer.md): Letting each site order its own records was built, measured and dropped.
- [the-agent-plans](the-agent-plans.md): How the planner was fitted to the agent's clocks, standbys and lanes.
- [controllers-keep-the-log](controllers-keep-the-log.md): Controllers store the sites' records, and answer the API without measurements.
- [voids-behind-installs](voids-behind-installs.md): A void follows the last record that was sent, so a cut waits for fewer syncs.
- [the-review-after-a-cut](the-review-after-a-cut.md): The review waits a second or so, which keeps its moves out of the storm.
- [a-standbys-cut](a-standbys-cut.md): A standby makes a cut after 50 ms without its owner's pulse.
- [backlog-at-the-sites](backlog-at-the-sites.md): Behind busy controllers, work waits at the sites and not in the log.
- [sealed-datagrams](sealed-datagrams.md): Appends, receipts and revisions go by UDP, under one window for each site, and cross a congested uplink.
- [judging-an-aged-record-again](judging-an-aged-record-again.md): Checking a late record against newer reports was built, measured and dropped.
- [reading-the-switch-over](reading-the-switch-over.md): A second reading found limits that were really bugs.

## Planning and promises

- [one-thing-per-record](one-thing-per-record.md): While the budget binds, a record does only one thing.
- [refusals-in-a-shortage](refusals-in-a-shortage.md): Why so many requests are refused in a deep shortage, and in what order.
- [judging-a-draft](judging-a-draft.md): A finished draft is checked against the claims and made again, in place of two guesses.
- [the-age-of-a-claim](the-age-of-a-claim.md): Why the agent, and not the leader, times a silent viewer's claim.
- [rare-claims](rare-claims.md): Three rare faults in claims, and a request that was never settled.
- [planning-a-fallback](planning-a-fallback.md): A fallback plans for cohorts, and costs about the moves of the central plan.
- [rules-for-cohorts](rules-for-cohorts.md): A fallback is sent and saved as rules, and what each change gained at large sites.
- [planner-speed](planner-speed.md): A cut was made cheaper without changing its decisions.
- [cheaper-admissions](cheaper-admissions.md): An index of claims makes a request under a binding budget a third cheaper.
- [uplink-damping](uplink-damping.md): A site's hold grows when its uplink flaps.
- [dividing-lines-less](dividing-lines-less.md): Screens keep their places on their lines between surveys, and an unchanged line is not divided again.
- [room-for-a-surfer](room-for-a-surfer.md): The room of a viewer who steps through channels is kept for its next visit, within the promised wait.
- [score-model](score-model.md): The score's formula was checked against ratings, and kept.
- [what-the-site-holds](what-the-site-holds.md): When the ledger and the site disagree, the controllers plan from what the site holds.
- [the-whole-table](the-whole-table.md): A mend starts from the site's whole table, and how far that table is trusted.
- [priority-under-load-and-loss](priority-under-load-and-loss.md): Late raises were traced to missing measurements; digests now go round a stalled link.
- [last-wrong-answers](last-wrong-answers.md): The causes of the last campaigns' findings, and two fixes that were wrong at first.
- [changes-that-park](changes-that-park.md): The site's ledger puts off whatever part of a change would park a viewer.
- [refusals-keep-the-survey](refusals-keep-the-survey.md): A record that moves nobody costs the planner nothing, which ends a loop of overload.
- [one-order-for-a-source](one-order-for-a-source.md): A source's withdrawals and readings share one order.
- [dead-tiers](dead-tiers.md): A dead lowest tier stays an option, so leaving it is an ordinary raise.
- [lines-as-a-constraint](lines-as-a-constraint.md): The planner keeps to a line's rate, in place of dividing it beforehand.
- [who-owns-a-lines-load](who-owns-a-lines-load.md): The planner judges every request and move on a line, and giving way is no failure.
- [planning-on-cohorts](planning-on-cohorts.md): Viewers that no rule tells apart are planned as one.
- [priced-rides](priced-rides.md): A little uplink buys riders their own groups, which closed half of the gap in lost picture.
- [channel-priority-and-reserve](channel-priority-and-reserve.md): A channel's rules are part of the catalog, and each site writes their sum into its ledger.
- [joins-that-park](joins-that-park.md): An operator may let high priorities side with promise 4 against promise 3.
- [emergency-broadcast](emergency-broadcast.md): One record changes everyone's channel, and a cut-off site can end it.
- [planned-work](planned-work.md): A planned budget is a source of its own, and is fitted before it starts.
- [taking-out-links-and-broadcasts](taking-out-links-and-broadcasts.md): Why shared links and emergency broadcasts were removed before their release, and what a sound design needs.
- [a-stricter-checker-for-trees](a-stricter-checker-for-trees.md): Excuses that hold link by link, the last findings of `priority` on trees, and a quicker deep cut.
- [a-tree-of-links](a-tree-of-links.md): One site as a whole ring, with a tree of links below its uplink, and homes behind access nodes.
- [shared-links](shared-links.md): Sites behind one link are granted groups and room, in place of shares.

## Controllers and replication

- [counts-beside-each-step](counts-beside-each-step.md): The owner counts its site beside each step, so that a controller can describe it without a ledger.
- [blind-store](blind-store.md): Replicas keep a site as bytes, and fold them by themselves.
- [record-pipeline](record-pipeline.md): How a controller batches and orders its planning.
- [sharing-a-commit](sharing-a-commit.md): A leader's shards share a thread until it is crowded, and where a controller's CPU goes.
- [log-layout](log-layout.md): All shards share one log, so one sync serves them all.
- [absent-replica](absent-replica.md): Two replicas pledge to ignore an absent third, so that either can restart.
- [replicas-by-data-centre](replicas-by-data-centre.md): Controllers name their zone, and no two replicas of a shard share one.
- [two-lost-disks](two-lost-disks.md): Empty replicas vote only on the operator's word, and what a recovery loses.
- [voting-while-loading](voting-while-loading.md): A restarted controller votes before it has its state.
- [longest-join](longest-join.md): Why joins took seconds after a failure, and why real-time loops lost under overload.
- [model-and-moves](model-and-moves.md): How stuck moves are ended, and what the model of replication covers.
- [slow-commits](slow-commits.md): Cuts and requests are planned on top of uncommitted records when disks are slow.
- [slow-controllers](slow-controllers.md): A slow link and a slow machine are detected apart, and both lose shards.
- [controller-gc](controller-gc.md): The controllers' garbage collector was chosen by its pauses, and its freezes were removed.
- [controller-warm-up](controller-warm-up.md): Controllers rehearse cuts, so that the first storm runs on compiled code.
- [receive-window](receive-window.md): Links ask for a large receive buffer, because a small window stalled storms.
- [an-agent-at-each-site](an-agent-at-each-site.md): Why controllers collapsed under 3,000 links, and what carries them now.
- [limits-that-grow](limits-that-grow.md): Epochs and versions are bounded by the clock, so that nobody can use them up.
- [newest-catalog-whole](newest-catalog-whole.md): After a loss the controllers wait for the sites, in place of merging catalogs.
- [one-ticket-governs](one-ticket-governs.md): One ticket gives a session its priority and port, and it alone outlasts its end.
- [token-lease](token-lease.md): A controller holds the tokens on a lease, so a revocation can wait it out.
- [abandoned-calls](abandoned-calls.md): A call that nobody waits for is not carried out.
- [older-releases](older-releases.md): What was deleted that served only older nodes, and how those are refused.
- [patience-with-a-peer](patience-with-a-peer.md): Six rules turned load into changes of leader, and what replaced them.
- [a-starved-voter](a-starved-voter.md): Five timers kept an election from ending when it needed a slow controller.
- [copies-feed-an-overload](copies-feed-an-overload.md): Why a pause of one second slowed requests for five.
- [a-swamped-controller](a-swamped-controller.md): A collapse after the loss of a data centre, what fed it, and why it is not mended.
- [one-leader-left](one-leader-left.md): Why the queue of a controller that led every shard did not drain after a pause.
- [a-swamped-controller](a-swamped-controller.md): A collapse after the loss of a data centre, and what fed it.
- [the-logs-links](the-logs-links.md): What kept that collapse going: BBR, and repeats that were passed on ahead of the log.
- [real-time-for-the-log](real-time-for-the-log.md): Why a controller's shards run in real time, with five priorities tried within one run.
- [a-cold-controller](a-cold-controller.md): A restarted controller leads nothing for 20 s, and why the goals for a failover are still missed.
- [commit-rounds](commit-rounds.md): A leader's shards commit together as soon as the last commit ends, which halves a store for 1.8 cores.
- [a-records-way](a-records-way.md): Sites ease off as a queue begins, shards keep to one thread, and memory comes with the audience. Priority and other collectors gained nothing.
- [a-quick-restart](a-quick-restart.md): Where a start's time goes, the repeat that a new leader dropped, and a queue that passed for a slow path.
- [a-quicker-restart](a-quicker-restart.md): Calm shards save their snapshots sooner, and where the rest of a restart goes.
- [storing-while-starved](storing-while-starved.md): A controller that is short of CPU puts storing ahead of all else.
- [joining-declarations](joining-declarations.md): Lost declarations are joined with the controllers', and not played again.

## The site

- [link-monitor](link-monitor.md): The monitor reads the link anew at each kernel event, and repeats its reading in every beat.
- [reading-shapers](reading-shapers.md): Only the shapers on TV's own way count, and how a switch's rows are followed.
- [freshness-gate](freshness-gate.md): The agent holds back a record whose measurements have expired, and asks for a mend.
- [noticing-a-cut-off](noticing-a-cut-off.md): A site holds requests back early, and refuses them later.
- [liveness-by-work](liveness-by-work.md): Agents ask for signs of life only when no receipt brings one, and ask a slow controller less.
- [requests-across-restarts](requests-across-restarts.md): An agent never carries out a request that was made under another.
- [remembering-leaves](remembering-leaves.md): The ledger keeps the keys of recent leaves, so any agent gives a retry the same answer.
- [several-agent-failures](several-agent-failures.md): Viewers check in with every standby, and silence carries over takeovers.
- [takeover-calls](takeover-calls.md): A new owner calls waiting viewers first, and a standby fits an operator's cut.
- [overload-is-no-failure](overload-is-no-failure.md): Why busy agents lost their sites, and what patience with them costs.
- [old-claims](old-claims.md): Why an agent of 0.1.0 cannot be refused at its claim, and what it may no longer take.
- [linux-bridge](linux-bridge.md): Steering a Linux bridge, and why its timer does not end a handoff.
- [real-network](real-network.md): A bridge is right by default: the router port, other multicast, IGMPv2 and firewalls.
- [lease](lease.md): Echoes of the agent's own time, by link and by UDP, let a site fall back under loss.
- [showing-a-fallback](showing-a-fallback.md): While a fallback stands, `why` claims no tier, and counts come from the site.
- [two-findings-that-were-the-labs](two-findings-that-were-the-labs.md): A dying process passed for a restarted one, and a simulated cut-off was wider than its record.
- [forwarder](forwarder.md): The forwarder saves before it delivers, in one log for all sites.
- [full-forwarder-disk](full-forwarder-disk.md): A forwarder with a full disk goes on from memory.
- [full-switch](full-switch.md): A cut always gets through a driven switch.
- [measured-upstream-loss](measured-upstream-loss.md): The forwarder counts each group's loss, in place of a vote among viewers.
- [inferring-a-reading](inferring-a-reading.md): Loss that several channels share becomes a link reading, on trial.
- [judging-a-trial-cut](judging-a-trial-cut.md): A cut stays on trial while it stands, and one in doubt goes deeper.
- [flow-notes](flow-notes.md): What a bridge remembers for the next forwarder, and for `--rejoin`.
- [leave-time](leave-time.md): How long a left group costs its rate, and how a challenge proves fast leave.
- [one-igmp-host](one-igmp-host.md): The forwarder speaks IGMP for drivers too, with the code that serves the bridge.
- [bytes-on-the-wire](bytes-on-the-wire.md): A packet's overhead is counted as it is on the wire.
- [new-ports](new-ports.md): A bridge's port is guarded from its first packet.
- [snmp-rows](snmp-rows.md): When an SNMP row that says "down" is believed.
- [relay-roofline](relay-roofline.md): What the relay costs.
- [reading-its-own-uplink](reading-its-own-uplink.md): The forwarder reads its uplink, so the usual site needs no monitor.
- [switch-drivers](switch-drivers.md): Other switches are steered through a program that only swaps groups.
- [observing](observing.md): A trial reads the bridge's own table and asks the real agent, so it changes nothing.

## The site's speed

- [agent-speed](agent-speed.md): What made reports and moves cheap in the agent.
- [agent-overload](agent-overload.md): An agent measures its backlog in datagrams, and sheds reports before requests.
- [bursts](bursts.md): What limited mass channel changes and very large sites.
- [forwarder-threads](forwarder-threads.md): One lane and syncing on the lane both lost, and the forwarder's CPU did not fall.
- [waiting-for-a-core](waiting-for-a-core.md): A cut mostly waited for a core, so its threads run in real time.
- [telling-in-a-burst](telling-in-a-burst.md): Datagrams are sealed during the sync and sent from several threads.
- [rehearsing-a-cut](rehearsing-a-cut.md): A shadow site keeps a cut's code warm, and why a site stays two processes.
- [sites-in-calm](sites-in-calm.md): The sites' CPU against its floor, each step's gain, and the profile of what is left.
- [reading-at-the-tick](reading-at-the-tick.md): Reports wait for the tick in a second socket on the same port.
- [viewers-in-rows](viewers-in-rows.md): A site's viewers lie in one array, which a report reaches without making an object.
- [a-sites-memory](a-sites-memory.md): Small and large nodes have different JVM options.
- [starting-a-node](starting-a-node.md): Compiler options, the class archive, and what is left of the cold start.
- [real-time-and-spinning](real-time-and-spinning.md): Why real-time threads hung a node, and what ordinary priority costs.
- [a-storm-on-all-cores](a-storm-on-all-cores.md): Many sites' cuts are planned side by side, sealed by the senders, and repeated unasked.
- [less-work-in-a-storm](less-work-in-a-storm.md): Cuts in batches, real time and short turns for a busy lane, a punctual lab, and the second after a storm.
- [serving-first](serving-first.md): Rehearsals slowed a cold start fourfold, and now stop while the machine is full. One lane or two.
- [cuts-first](cuts-first.md): A lane plans nothing while a cut waits for the forwarder.
- [an-agents-lane-under-load](an-agents-lane-under-load.md): Where an agent's CPU goes at full size, and three goals that were missed.
- [a-crowd-renews](a-crowd-renews.md): Renewals share a record, and what else shortened a mass wake.
- [riders-share-a-record](riders-share-a-record.md): Requests that open groups can serve share a record, and why a test of overload passes by chance.
- [riders-without-a-survey](riders-without-a-survey.md): What a record of riders no longer looks at, and where a lane's goals stand.
- [beside-the-lane](beside-the-lane.md): Other threads read a busy lane's reports and send its answers. It halved a wake, and is only a patch.
- [ten-evenings](ten-evenings.md): Uneven sites, homes, rushes and a lost agent, of which four in ten met the goal, and eight with two lanes. What stands in the way of a lane's goals.
- [a-large-sites-takeover](a-large-sites-takeover.md): Why admissions stalled after a takeover at 50,000 viewers, and what a lane's time goes on.
- [past-a-lanes-limit](past-a-lanes-limit.md): Who gets an overloaded lane's time, and where it still collapses.
- [where-a-takeovers-time-goes](where-a-takeovers-time-goes.md): What each change to a takeover gains by itself.

## Viewers

- [splicing](splicing.md): The receiver re-multiplexes whole frames, so that a player sees one stream.
- [real-streams](real-streams.md): How the receiver takes broadcast streams apart, and what lost.
- [one-codec](one-codec.md): A viewer keeps to its lowest tier's codec, and stored networks keep their meaning.
- [shared-lines](shared-lines.md): The agent divides a line by lowering its screens' ceilings.
- [lost-picture](lost-picture.md): Quicker link filters lost less picture, but moved viewers too often.
- [ceilings-across-ladders](ceilings-across-ladders.md): A link state carries its spare room, so that it outlives a change of ladder.
- [tickets-and-replay](tickets-and-replay.md): Tickets carry their own proof, and site time stops replays.
- [viewer-clocks](viewer-clocks.md): The agent notices a slewed or sleeping clock, and makes the viewer learn the time again.
- [unheard-viewers](unheard-viewers.md): Viewers that lost their agent or their answer, and a retry of 2 s against one of 8.
- [web-players-and-their-proxy](web-players-and-their-proxy.md): Each standard player gets its own CMCD set-up, and a proxy gives them one address.
- [a-crowd-wakes](a-crowd-wakes.md): Viewers that woke together stayed unmeasured, and were lowered in a shortage.
- [silence-needs-a-witness](silence-needs-a-witness.md): A viewer's silence counts only while someone else is heard.
- [the-newest-ticket](the-newest-ticket.md): The ticket that was issued last decides a viewer's priority.
- [undated-reports](undated-reports.md): What an undated web report may do.
- [a-pass-for-reports](a-pass-for-reports.md): URLs carry a pass that can only report, in place of the ticket.
- [probing-a-line](probing-a-line.md): A paced viewer measures its line, in place of trying tiers blindly.
- [real-peers](real-peers.md): Tiercast was run against hls.js and a plain IGMP bridge.
- [phones](phones.md): The relay serves players that know only HTTP, and the agent checks their tickets.

## Operating

- [api](api.md): Every message is defined once, in protobuf, for the API, its client and the commands.
- [true-status](true-status.md): Status, explanations and the audit trail are worked out from the thing that they describe.
- [what-a-viewer-holds](what-a-viewer-holds.md): An operator is shown what a viewer holds, not what is committed.
- [keeping-a-viewers-move](keeping-a-viewers-move.md): Each viewer has a row for the move that gave it its tier, beside the ring of events.
- [false-blame](false-blame.md): Alarms for a dead monitor, shared loss and a stream over its rate, and whom `why` blames.
- [real-video](real-video.md): Byte counters are told from real video, and invented addresses from real ones.
- [stepping-in-for-a-source](stepping-in-for-a-source.md): A withdrawal borrows its number, and previews estimate a cut-off site's need.
- [restoring-the-catalog](restoring-the-catalog.md): A restore gets back the channels that changed after the backup.
- [audit-through-floods-and-restores](audit-through-floods-and-restores.md): Each kind of audit entry has its own room, and gaps are marked.
- [priority-overrides](priority-overrides.md): An override changes one viewer's priority, above its tickets.
- [revocation](revocation.md): Revocations are signed by the authority, and agents carry them to forwarders.
- [connection-limits](connection-limits.md): Whoever holds most connections loses the oldest.
- [other-peoples-files](other-peoples-files.md): How manifests, channel lists and addresses are read as others really write them.
- [saying-what-is-delivered](saying-what-is-delivered.md): Status shows dark and refused viewers, and not only assignments.
- [files-that-change-under-a-node](files-that-change-under-a-node.md): A node keeps its last good file, and raises an alarm.
- [unusual-hosts](unusual-hosts.md): The choices for containers, odd names, small packets and locales.
- [metrics-of-quality](metrics-of-quality.md): Where the metrics of quality come from.
- [history](history.md): Controllers keep a week of history in Parquet files.
- [history-under-faults](history-under-faults.md): No history file is decoded unverified or deleted on one witness, and controllers copy what they lack.
- [the-historys-process](the-historys-process.md): A child process of a lower priority records the history, from a bounded spool.
- [packages](packages.md): The agent judges packages and stops, and tickets are issued in bulk.
- [ports-from-the-centre](ports-from-the-centre.md): A site's ports table lies beside its ledger in the shard.
- [enrolment](enrolment.md): Each controller has an issuer, so that sites can get and renew their own certificates.
- [one-command-for-a-site](one-command-for-a-site.md): One supervisor starts a site's nodes, which outlive it.
- [upgrading-a-fleet](upgrading-a-fleet.md): The Ansible role is built for cut-off sites and interrupted runs.

## Testing

- [simulator](simulator.md): The real nodes run under one seed.
- [rare-faults-made-frequent](rare-faults-made-frequent.md): The mixes `unheard` and `stalls`, and the versions that found nothing.
- [testing-upgrades](testing-upgrades.md): Earlier releases write the fixtures, and a script follows the changelog under load.
- [passed-over](passed-over.md): Priority is judged for every record, viewer and better tier.
- [unread-reports](unread-reports.md): The checker learns of dropped reports from the kernel's counters, viewer by viewer.
- [checking-the-fallback](checking-the-fallback.md): How a lawful fallback is told from a broken promise, and the faults that this found.
- [independent-check](independent-check.md): A second check was written from the manual alone.
- [independent-check-in-takeovers](independent-check-in-takeovers.md): Its viewers departed from the protocol in three ways, which made takeovers look slow.
- [checking-0.8.0](checking-0.8.0.md): What the independent check, the hard cases and fresh seeds showed last, and what they leave out.
- [two-nodes-of-a-site](two-nodes-of-a-site.md): A closed link tells a dead owner from a paused one, and so quickens takeovers under two faults.
- [outside-check-fallbacks](outside-check-fallbacks.md): That check plays fallbacks, overrides and restores too, and measures starvation.
- [outside-check-of-failovers](outside-check-of-failovers.md): That check was extended to standbys, double faults and raises.
- [taking-back-excuses](taking-back-excuses.md): The checkers' false alarms, and which allowances went.
- [measuring](measuring.md): A run's summary is a function of its history.
- [measuring-truly](measuring-truly.md): The lab's own lateness is kept out of the figures.
- [generator](generator.md): How the lab plays two million viewers on a few cores.
- [link-models](link-models.md): Simulated links are read from a shared tape.
- [lab-faults](lab-faults.md): Network faults are made with proxies, which need no root.
- [baselines](baselines.md): Every doubt in the comparison goes to the baseline.
- [library-contracts](library-contracts.md): What reading the code against its libraries and formats found.
- [quick-ci](quick-ci.md): Every test class runs on cores and in a network of its own.
- [one-round-trip](one-round-trip.md): A request is admitted after one commit, and an opening rolls stored steps forward.
- [asking-the-viewers](asking-the-viewers.md): Admissions wait until a quorum knows of their delivery, and viewers say which moves they have heard.
- [limits](limits.md): Cases that no design can mend have tests of what does hold.
- [checking-the-chain](checking-the-chain.md): Each rule of the checker got a successor for sites that plan.
- [checking-one-path](checking-one-path.md): Allowances that had outlived their reason were taken out.
- [the-agents-tests-on-the-chain](the-agents-tests-on-the-chain.md): The agent's tests ran on both ways of planning until one was deleted.
- [judging-the-checks](judging-the-checks.md): A second reader's verdict on each check that could not fail, or had been changed.
- [tests-on-the-new-record-path](tests-on-the-new-record-path.md): Fault tests that had been loosened were put back or replaced, and forwarders of 0.5.0 are refused.
- [tests-that-failed-by-chance](tests-that-failed-by-chance.md): Which tests on real processes failed now and then, why, and which fail only for lack of cores.
- [the-labs-cost](the-labs-cost.md): What the lab's viewers cost, and when a run is no measurement.
- [the-labs-table](the-labs-table.md): How a run measures its own limit, phases and machines.
- [a-link-for-each-site](a-link-for-each-site.md): How the lab gives the controllers a real fleet's 6,000 links without a thread for each.
- [judging-where-the-history-lies](judging-where-the-history-lies.md): Site hosts judge their own parts, and the costly rules look only at what a record can change.

## Bugs

[Each bug has a note](bugs/README.md). These designs are shared by several fixes:

- [a-call-is-a-hello](a-call-is-a-hello.md): The web port, rule by rule.
- [a-disk-that-hangs](a-disk-that-hangs.md): A disk that hangs.
- [checker-allowances](checker-allowances.md): What the checker still allows, and why.
- [confirmed-settings](confirmed-settings.md): Answering only from confirmed settings.
- [forced-choices](forced-choices.md): Three known issues that the requirements ask for.
- [joining-catalogs](joining-catalogs.md): What sites hand back, in any order.
- [late-bytes-in-the-simulator](late-bytes-in-the-simulator.md): Late bytes in the simulated network.
- [one-home-for-a-reading](one-home-for-a-reading.md): One home for a link's reading.
- [one-agreed-time](one-agreed-time.md): How controllers agree on the time, and what goes by it.
- [shared-loss-is-an-amount](shared-loss-is-an-amount.md): Shared loss is an amount.
- [stricter-checks-not-in-use](stricter-checks-not-in-use.md): Stricter checks that were not in use.
- [testing-the-fixes](testing-the-fixes.md): What testing the fixes found.
- [running-the-testers-scripts](running-the-testers-scripts.md): What the earlier testers' scripts show now.
- [the-old-ways-bugs](the-old-ways-bugs.md): The ten bugs of planning at the controllers, played on the chain.
- [two-seeds-left-open](two-seeds-left-open.md): Three seeds that were left open.
- [what-a-successor-knows](what-a-successor-knows.md): What a successor knows of a viewer.

## Past runs

- [first-working](first-working.md): The first working version, against which later speed is measured.
- [time-to-fit](time-to-fit.md): Where a storm's time went in 0.1.0.
- [full-peak](full-peak.md): Release 0.2.0 with two million viewers.
- [faults-on-a-quiet-machine](faults-on-a-quiet-machine.md): Faults and bursts on one machine, against 0.1.0.
- [runs-of-0.2.0](runs-of-0.2.0.md): The figures and campaigns that the manual of 0.2.0 gave.
- [runs-of-0.3.0](runs-of-0.3.0.md): Release 0.3.0 with two million viewers, in turn with 0.2.0.
- [runs-of-0.3.0-one-machine](runs-of-0.3.0-one-machine.md): Storms, slow controllers and large sites on one machine, against 0.2.0 and the first working version.
- [runs-of-0.4.0](runs-of-0.4.0.md): Release 0.4.0 on the full fleet and on a quiet machine, in turn with 0.3.0, and where it is worse.
- [comparison-runs](comparison-runs.md): The full comparison with the alternatives, on synthetic and recorded links.
- [review](review.md): A newcomer's run and a design review.
- [findings-of-0.4.0](findings-of-0.4.0.md): The wrong answers that were known when 0.4.0 was released.
- [published-for-0.7.0](published-for-0.7.0.md): The figures of speed that the manual of 0.7.0 gave.
- [published-for-0.5.0](published-for-0.5.0.md): The figures that the manual of 0.5.0 gave.

## Designs behind the corrections of 0.7.0

- [fuzzing-ordinary-sites](fuzzing-ordinary-sites.md): Fuzzing ordinary sites.
- [paced-links](paced-links.md): Paced links.
- [cost-of-the-first-corrections](cost-of-the-first-corrections.md): What they cost a cut and a join.
- [planting-restore-bugs](planting-restore-bugs.md): Planting bugs in the restore and the history.
- [testers](testers/README.md): The last testers' own reports, with their leads.
