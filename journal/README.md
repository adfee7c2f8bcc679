# The journal

Each note records one design decision: the problem, the options with their numbers, and why one won. A note describes the code as it was when the note was written.
[The manual](../README.md#manual) describes the present, and [its architecture page](../docs/architecture.md#working-on-the-code) leads to the internals.

## Planning and promises

- [planner](planner.md): A knapsack is solved level by level, and an exact search checks each cut.
- [entitlement-and-fit](entitlement-and-fit.md): What a viewer is entitled to is decided apart from who gets it, so no pass edits a finished plan.
- [one-thing-per-record](one-thing-per-record.md): While the budget binds, a record does only one thing.
- [refusals-in-a-shortage](refusals-in-a-shortage.md): Why so many requests are refused in a deep shortage, and in what order.
- [judging-a-draft](judging-a-draft.md): A finished draft is checked against the claims and made again, in place of two guesses.
- [the-age-of-a-claim](the-age-of-a-claim.md): Why the agent, and not the leader, times a silent viewer's claim.
- [rare-claims](rare-claims.md): Three rare faults in claims, and a request that was never settled.
- [site-fallback](site-fallback.md): A site refits a link cut by itself; the options that lost, and where its time goes.
- [planning-a-fallback](planning-a-fallback.md): A fallback plans for cohorts, and costs about the moves of the central plan.
- [rules-for-cohorts](rules-for-cohorts.md): A fallback is sent and saved as rules, and what each change gained at large sites.
- [planner-speed](planner-speed.md): A cut was made cheaper without changing its decisions.
- [cheaper-admissions](cheaper-admissions.md): An index of claims makes a request under a binding budget a third cheaper.
- [promise-conflicts](promise-conflicts.md): How the planner settles promises that pull against each other.
- [damping](damping.md): A viewer's link is damped with four reports and its past moves, since averages would break the 5 s rule.
- [uplink-damping](uplink-damping.md): A site's hold grows when its uplink flaps.
- [score-model](score-model.md): The score's formula was checked against ratings, and kept.
- [what-the-site-holds](what-the-site-holds.md): When the ledger and the site disagree, the controllers plan from what the site holds.
- [the-whole-table](the-whole-table.md): A mend starts from the site's whole table, and how far that table is trusted.
- [priority-under-load-and-loss](priority-under-load-and-loss.md): Late raises were traced to missing measurements; digests now go round a stalled link.
- [last-wrong-answers](last-wrong-answers.md): The causes of the last campaigns' findings, and two fixes that were wrong at first.

## Controllers and replication

- [replication-library](replication-library.md): MicroRaft is driven as a step machine, with our own timers and storage.
- [succession](succession.md): Replicas agree on a successor, in place of waiting a random time.
- [site-as-sequencer](site-as-sequencer.md): Letting each site order its own records was built, measured and dropped.
- [held-declarations](held-declarations.md): Followers hold all that the leader holds, so a new leader asks for nothing.
- [record-pipeline](record-pipeline.md): How a controller batches and orders its planning.
- [sharing-a-commit](sharing-a-commit.md): A leader's shards share a thread until it is crowded, and where a controller's CPU goes.
- [log-layout](log-layout.md): All shards share one log, so one sync serves them all.
- [replication-bugs](replication-bugs.md): No replica trusts its disk at a start, and what random faults found in that rule.
- [absent-replica](absent-replica.md): Two replicas pledge to ignore an absent third, so that either can restart.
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

## The site

- [link-monitor](link-monitor.md): The monitor reads the link anew at each kernel event, and repeats its reading in every beat.
- [reading-shapers](reading-shapers.md): Only the shapers on TV's own way count, and how a switch's rows are followed.
- [freshness-gate](freshness-gate.md): The agent holds back a record whose measurements have expired, and asks for a mend.
- [noticing-a-cut-off](noticing-a-cut-off.md): A site holds requests back early, and refuses them later.
- [requests-across-restarts](requests-across-restarts.md): An agent never carries out a request that was made under another.
- [remembering-leaves](remembering-leaves.md): The ledger keeps the keys of recent leaves, so any agent gives a retry the same answer.
- [standby](standby.md): A standby meets the owner at the forwarder, and takes over from there.
- [several-agent-failures](several-agent-failures.md): Viewers check in with every standby, and silence carries over takeovers.
- [takeover-calls](takeover-calls.md): A new owner calls waiting viewers first, and a standby fits an operator's cut.
- [overload-is-no-failure](overload-is-no-failure.md): Why busy agents lost their sites, and what patience with them costs.
- [old-claims](old-claims.md): Why an agent of 0.1.0 cannot be refused at its claim, and what it may no longer take.
- [key-frames](key-frames.md): Tiers are switched at key frames that the forwarder foretells, even if they are not in step.
- [linux-bridge](linux-bridge.md): Steering a Linux bridge, and why its timer does not end a handoff.
- [real-network](real-network.md): A bridge is right by default: the router port, other multicast, IGMPv2 and firewalls.
- [lease](lease.md): Echoes of the agent's own time, by link and by UDP, let a site fall back under loss.
- [showing-a-fallback](showing-a-fallback.md): While a fallback stands, `why` claims no tier, and counts come from the site.
- [two-findings-that-were-the-labs](two-findings-that-were-the-labs.md): A dying process passed for a restarted one, and a simulated cut-off was wider than its record.
- [forwarder](forwarder.md): The forwarder saves before it delivers, in one log for all sites.
- [full-forwarder-disk](full-forwarder-disk.md): A forwarder with a full disk goes on from memory.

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

## Testing

- [runtime](runtime.md): Nodes reach the world through one interface, which is real or simulated.
- [simulator](simulator.md): The real nodes run under one seed.
- [rare-faults-made-frequent](rare-faults-made-frequent.md): The mixes `unheard` and `stalls`, and the versions that found nothing.
- [testing-upgrades](testing-upgrades.md): Earlier releases write the fixtures, and a script follows the changelog under load.
- [checker](checker.md): The checker takes the forwarder's deliveries as the truth.
- [passed-over](passed-over.md): Priority is judged for every record, viewer and better tier.
- [unread-reports](unread-reports.md): The checker learns of dropped reports from the kernel's counters, viewer by viewer.
- [checking-the-fallback](checking-the-fallback.md): How a lawful fallback is told from a broken promise, and the faults that this found.
- [independent-check](independent-check.md): A second check was written from the manual alone.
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

## Bugs

Each bug has a note that says who found it, its cause, its fix and its test. These designs are shared by several fixes:

- [a-call-is-a-hello](a-call-is-a-hello.md): The web port, rule by rule.
- [a-disk-that-hangs](a-disk-that-hangs.md): A disk that hangs.
- [checker-allowances](checker-allowances.md): What the checker still allows, and why.
- [confirmed-settings](confirmed-settings.md): Answering only from confirmed settings.
- [forced-choices](forced-choices.md): Three known issues that the requirements ask for.
- [generations](generations.md): One design for restore and recovery.
- [held-fixes-for-shared-loss](held-fixes-for-shared-loss.md): Three fixes for shared loss, which are held back.
- [held-fix-for-undoing-an-apply](held-fix-for-undoing-an-apply.md): A fix for undoing an apply after a restore, which is held back.
- [joining-catalogs](joining-catalogs.md): What sites hand back, in any order.
- [late-bytes-in-the-simulator](late-bytes-in-the-simulator.md): Late bytes in the simulated network.
- [one-home-for-a-reading](one-home-for-a-reading.md): One home for a link's reading.
- [shared-loss-is-an-amount](shared-loss-is-an-amount.md): Shared loss is an amount.
- [stricter-checks-not-in-use](stricter-checks-not-in-use.md): Stricter checks that were not in use.
- [testing-the-fixes](testing-the-fixes.md): What testing the fixes found.
- [two-seeds-left-open](two-seeds-left-open.md): Three seeds that were left open.
- [what-a-successor-knows](what-a-successor-knows.md): What a successor knows of a viewer.

The bugs, by name:

- [bug-a-request-ends-the-doubt-about-loss](bug-a-request-ends-the-doubt-about-loss.md): A request blames a viewer for loss that is in doubt.
- [bug-a-request-unshares-a-loss](bug-a-request-unshares-a-loss.md): A neighbour's slow request made a shared loss count as the others' own.
- [bug-add-takes-anothers-port](bug-add-takes-anothers-port.md): `cluster add` took a port of another controller.
- [bug-address-text-ignored](bug-address-text-ignored.md): A changed `address_text` was ignored with 200.
- [bug-agent-restart-clears-alarms](bug-agent-restart-clears-alarms.md): An agent's restart cleared `agent_takeover`, and turned `no_standby` into advice.
- [bug-aligned-row-is-swallowed](bug-aligned-row-is-swallowed.md): Stray quotation marks swallow a row that alone has a space.
- [bug-arguments-garbled-without-locale](bug-arguments-garbled-without-locale.md): Without a locale, a name with an accent was garbled.
- [bug-asking-again-lowers-the-asker](bug-asking-again-lowers-the-asker.md): A viewer that asked for the channel that it had was lowered.
- [bug-audit-forgets-budgets-of-removed-site](bug-audit-forgets-budgets-of-removed-site.md): Removing a site took its budgets out of the audit trail.
- [bug-backup-lacks-confirmed-budgets](bug-backup-lacks-confirmed-budgets.md): A backup without a quorum lacked confirmed budgets.
- [bug-bad-last-batch-passes-for-torn](bug-bad-last-batch-passes-for-torn.md): A bad byte in a log's last batch passed for a torn write.
- [bug-bridge-forgets-a-draining-groups-bursts](bug-bridge-forgets-a-draining-groups-bursts.md): A bursty group's gap is forgotten while it drains.
- [bug-bridge-handoff-takes-the-new-tier-back](bug-bridge-handoff-takes-the-new-tier-back.md): A handoff took the new tier back.
- [bug-bridge-hidden-entry-after-adding-source](bug-bridge-hidden-entry-after-adding-source.md): A line kept two groups after a group was given a source.
- [bug-bridge-join-starved-by-zapping](bug-bridge-join-starved-by-zapping.md): An admitted viewer waited for its group as long as others changed channel.
- [bug-bridge-keeps-temporary-entry](bug-bridge-keeps-temporary-entry.md): A viewer's own temporary entry was taken for the forwarder's.
- [bug-bridge-one-line-fills-the-table](bug-bridge-one-line-fills-the-table.md): One line's IPv6 joins darkened the whole site.
- [bug-bridge-pass-group-returns-late](bug-bridge-pass-group-returns-late.md): A passed group returned up to 10 s after the uplink.
- [bug-bridge-reload-drops-a-healthy-uplink](bug-bridge-reload-drops-a-healthy-uplink.md): Two flushes of the firewall drop a healthy uplink.
- [bug-bridge-saved-ruleset-leaves-lines-open](bug-bridge-saved-ruleset-leaves-lines-open.md): Reloading a saved firewall left newer lines unguarded.
- [bug-bridge-swap-with-scene-cuts](bug-bridge-swap-with-scene-cuts.md): With key frames at scene cuts, most planned swaps lost up to two seconds.
- [bug-bridge-v2-group-query-drops-source](bug-bridge-v2-group-query-drops-source.md): One IGMPv2 query about a single group doubled the uplink's load.
- [bug-browser-deaf-after-address-change](bug-browser-deaf-after-address-change.md): The browser example was deaf after its machine changed address.
- [bug-browser-redirect-loop-on-443](bug-browser-redirect-loop-on-443.md): The browser example looped after a takeover on port 443.
- [bug-browser-two-requests-one-id](bug-browser-two-requests-one-id.md): Two requests had one id, and the second was called admitted.
- [bug-budget-pending-after-restart](bug-budget-pending-after-restart.md): `budget_pending` for a cut-off site whose budget has not changed.
- [bug-budget-reported-failed-but-applied](bug-budget-reported-failed-but-applied.md): `budget` reported a refusal, and the budget took effect.
- [bug-bursty-group-looks-drained](bug-bursty-group-looks-drained.md): A group that came in bursts looked drained.
- [bug-change-after-a-restore-loses-later-channels](bug-change-after-a-restore-loses-later-channels.md): A change of the network after a restore lost later channels, sites and devices.
- [bug-channel-change-lands-above-the-link](bug-channel-change-lands-above-the-link.md): A change of channel landed far above the viewer's link.
- [bug-checker-misdates-slow-records](bug-checker-misdates-slow-records.md): The checker misdated records behind a slow commit.
- [bug-claim-in-the-margin-blocks](bug-claim-in-the-margin-blocks.md): A claim in the last 1% kept a lower priority waiting for good.
- [bug-claimants-read-as-retired-keys](bug-claimants-read-as-retired-keys.md): A note's claimants were read as retired ticket keys.
- [bug-cleared-override-is-in-force-too-early](bug-cleared-override-is-in-force-too-early.md): A cleared override is called `in_force` before the ledger follows.
- [bug-cleared-override-stays](bug-cleared-override-stays.md): A cleared override stayed if the agent came up before the forwarder.
- [bug-client-keeps-dead-address-of-name](bug-client-keeps-dead-address-of-name.md): Viewers kept reporting to the old address of their agent's name.
- [bug-clock-decides-cut-after-restore](bug-clock-decides-cut-after-restore.md): After a restore, a clock decided whether a cut counted.
- [bug-clock-set-back-stays-pending](bug-clock-set-back-stays-pending.md): A request from a clock that was set back stayed pending.
- [bug-cmcd-player-on-a-lower-track-is-not-lowered](bug-cmcd-player-on-a-lower-track-is-not-lowered.md): A CMCD player on a lower track keeps its tier where the rungs are close.
- [bug-cmcd-player-on-its-own-track-is-lowered](bug-cmcd-player-on-its-own-track-is-lowered.md): A CMCD player on its own track was lowered.
- [bug-cmcd-raises-viewer-past-its-link](bug-cmcd-raises-viewer-past-its-link.md): A CMCD player was raised far past its link.
- [bug-cmcd-set-ups-flood-during-outage](bug-cmcd-set-ups-flood-during-outage.md): The CMCD set-ups made ever more calls while the agent was away.
- [bug-collector-pause-costs-the-site](bug-collector-pause-costs-the-site.md): Needless takeovers.
- [bug-configuration-number-used-twice](bug-configuration-number-used-twice.md): A number of the configuration was used twice.
- [bug-console-misleads](bug-console-misleads.md): The console called a pending budget "In force", and an alarm's link listed every site.
- [bug-copied-key-folder-is-taken-for-a-node](bug-copied-key-folder-is-taken-for-a-node.md): A copy of a node's keys was taken for a node.
- [bug-counters-come-before-the-table](bug-counters-come-before-the-table.md): A restarted forwarder sent counters before its table.
- [bug-crash-during-add-strands-shard](bug-crash-during-add-strands-shard.md): A follower's crash at the start of a move stranded its shard.
- [bug-cut-off-controller-confirms-rollback](bug-cut-off-controller-confirms-rollback.md): Answers from an old copy of the settings.
- [bug-cut-off-controller-says-in-force](bug-cut-off-controller-says-in-force.md): A cut-off controller confirmed a budget that had been lifted.
- [bug-cut-parks-for-a-weak-link](bug-cut-parks-for-a-weak-link.md): A cut parks neighbours for one viewer's weak link.
- [bug-damaged-log-darkens-sites](bug-damaged-log-darkens-sites.md): One bad byte in a forwarder's log darkened all its sites.
- [bug-dark-boxes-block-the-agent](bug-dark-boxes-block-the-agent.md): Boxes that had gone dark blocked the agent's UDP socket.
- [bug-dash-player-on-its-own-track-is-lowered](bug-dash-player-on-its-own-track-is-lowered.md): A DASH player on its own track was lowered.
- [bug-data-folders-are-world-readable](bug-data-folders-are-world-readable.md): Any local user could read the master ticket key.
- [bug-dead-forwarder-darkens-its-sites](bug-dead-forwarder-darkens-its-sites.md): A dead forwarder darkens its sites.
- [bug-departed-viewers-fill-the-site](bug-departed-viewers-fill-the-site.md): Viewers that had left filled the site.
- [bug-directories-queue-behind-a-slow-disk](bug-directories-queue-behind-a-slow-disk.md): Directories queued without bound behind a slow disk.
- [bug-disk-of-earlier-restore](bug-disk-of-earlier-restore.md): A disk from an earlier restore of the same backup replaced the cluster's settings.
- [bug-ditto-marks-as-names](bug-ditto-marks-as-names.md): A ditto mark became a channel, or left a site out of its region.
- [bug-dual-stack-standby-loses-viewer](bug-dual-stack-standby-loses-viewer.md): A standby wrote to an IPv4 viewer from its IPv6 socket.
- [bug-earlier-mend-disarms-number-skip](bug-earlier-mend-disarms-number-skip.md): An earlier mend kept an owner from skipping a lost fallback's numbers.
- [bug-early-report-hides-an-outage](bug-early-report-hides-an-outage.md): One report early in an outage let the audience expire.
- [bug-error-prints-terminal-escapes](bug-error-prints-terminal-escapes.md): Errors printed a file's terminal escapes.
- [bug-errors-swallowed-on-threads](bug-errors-swallowed-on-threads.md): A node that ran out of memory went on without a word.
- [bug-expired-certificate-clears-its-alarm](bug-expired-certificate-clears-its-alarm.md): The `certificate` alarm went away when the certificate expired.
- [bug-expired-ticket-401-after-site-reboot](bug-expired-ticket-401-after-site-reboot.md): An agent without its table told web players that their sessions were gone.
- [bug-export-to-full-disk-succeeds](bug-export-to-full-disk-succeeds.md): Commands exited with 0 when their output could not be written.
- [bug-failed-sync-read-as-saved](bug-failed-sync-read-as-saved.md): Bytes whose sync had failed were read back as saved.
- [bug-failed-trials-never-back-off](bug-failed-trials-never-back-off.md): A seldom reporter's failed trials never back off.
- [bug-fallback-reuses-a-lost-number](bug-fallback-reuses-a-lost-number.md): A fallback reused the number of a lost one.
- [bug-fenced-standbys-ledger-adopted](bug-fenced-standbys-ledger-adopted.md): After a restore, an older ledger could be adopted for good.
- [bug-first-move-after-a-restart-is-abrupt](bug-first-move-after-a-restart-is-abrupt.md): The first move after a forwarder's restart does not wait for a key frame.
- [bug-first-swap-guesses-the-skew](bug-first-swap-guesses-the-skew.md): A site's first swap misses a tier that comes very early.
- [bug-flood-locks-out-api-callers](bug-flood-locks-out-api-callers.md): A flood from many addresses locks callers out of the API.
- [bug-flushed-rules-let-a-query-out](bug-flushed-rules-let-a-query-out.md): A query could leave while the firewall was reloaded.
- [bug-forgotten-source-takes-late-cut](bug-forgotten-source-takes-late-cut.md): A late cut took effect once 64 other sources had come and gone.
- [bug-founders-old-disk-splits-cluster](bug-founders-old-disk-splits-cluster.md): A founder's old disk made a second cluster.
- [bug-founding-file-is-refused-by-the-last-release](bug-founding-file-is-refused-by-the-last-release.md): The last release refused a new key folder.
- [bug-full-site-calls-new-joins-too-old](bug-full-site-calls-new-joins-too-old.md): A full site called new joins `TOO_OLD`.
- [bug-full-site-keeps-reading](bug-full-site-keeps-reading.md): At a full site, a link reading could not be withdrawn.
- [bug-gone-stops-a-serving-controller](bug-gone-stops-a-serving-controller.md): `gone` put out controllers that were serving.
- [bug-grant-loses-its-token](bug-grant-loses-its-token.md): `access grant --profile` made a token and then lost it.
- [bug-grouped-number-read-as-fraction](bug-grouped-number-read-as-fraction.md): `25.000` in a viewer table was read as 25 kbit/s.
- [bug-half-emoji-kills-every-controller](bug-half-emoji-kills-every-controller.md): Half an emoji stopped every controller for good.
- [bug-hls-example-leaves-its-tier](bug-hls-example-leaves-its-tier.md): The hls example left its tier after one failed segment.
- [bug-hls-example-measures-the-pace](bug-hls-example-measures-the-pace.md): The hls example took a low-latency stream's pace for its link.
- [bug-holds-stand-still](bug-holds-stand-still.md): Room was kept for over 10 s after an agent's clock stood still.
- [bug-hung-disk-stops-moving-shard](bug-hung-disk-stops-moving-shard.md): A leader with a hung disk stops its shards.
- [bug-hung-forwarder-disk-looks-healthy](bug-hung-forwarder-disk-looks-healthy.md): A forwarder with a hung disk freezes its sites unseen.
- [bug-interrupted-add-cannot-be-repeated](bug-interrupted-add-cannot-be-repeated.md): A repeated `cluster add` handed out half a key folder.
- [bug-interrupted-renewal-wedges-keys](bug-interrupted-renewal-wedges-keys.md): An interrupted renewal left a folder that no command could mend.
- [bug-invented-addresses-at-a-bridge](bug-invented-addresses-at-a-bridge.md): Invented addresses at a site that steers video.
- [bug-jitter-never-raises](bug-jitter-never-raises.md): Readings that wobbled kept a recovered site low, and later rises put off earlier ones.
- [bug-join-after-a-pause-ignores-report](bug-join-after-a-pause-ignores-report.md): A join after a minute's pause ignored its own report.
- [bug-join-commits-an-invalid-network](bug-join-commits-an-invalid-network.md): A join commits a network that no operator could apply.
- [bug-k1-fallback-lost](bug-k1-fallback-lost.md): A fallback that viewers have heard can be lost.
- [bug-k14-sparse-reports-lose-room](bug-k14-sparse-reports-lose-room.md): A join took the room of a viewer whose reports were sparse.
- [bug-k2-two-old-disks-lose-a-budget](bug-k2-two-old-disks-lose-a-budget.md): Two old disks lost decisions silently.
- [bug-k27-unheard-site-does-not-refuse](bug-k27-unheard-site-does-not-refuse.md): A site that hears its controllers, but is not heard, did not refuse.
- [bug-k28-nobody-stands-in](bug-k28-nobody-stands-in.md): Nobody stood in when the forwarder died just before the owner.
- [bug-k4-recover-loses-settings](bug-k4-recover-loses-settings.md): A recovery lost settings that the sites knew.
- [bug-k40-leader-dies-during-move](bug-k40-leader-dies-during-move.md): A shard that loses its leader while it is moved.
- [bug-k45-retry-changes-reason](bug-k45-retry-changes-reason.md): A retry got another reason from the next agent.
- [bug-k47-remade-token-inherits-sequence](bug-k47-remade-token-inherits-sequence.md): A token that was made again inherited its name's sequence.
- [bug-k48-sampled-preview-parks-viewer](bug-k48-sampled-preview-parks-viewer.md): `config apply` parked viewers at sites that its preview had not looked at.
- [bug-k5-restore-after-agents-restart](bug-k5-restore-after-agents-restart.md): A restore lost newer channels and sites.
- [bug-k50-retired-key-and-restart](bug-k50-retired-key-and-restart.md): A restart ended the sessions of members on a retired key.
- [bug-k54-narrow-link-starves-a-cmcd-player](bug-k54-narrow-link-starves-a-cmcd-player.md): A CMCD player on a link a little too narrow was lowered only once it starved.
- [bug-k6-restore-revives-keys-and-viewers](bug-k6-restore-revives-keys-and-viewers.md): A restore brought back retired ticket keys and revoked viewers.
- [bug-k61-raced-copy](bug-k61-raced-copy.md): A raced copy of a datagram drew a viewer's assignments away.
- [bug-k9-roll-back-skips-fallback](bug-k9-roll-back-skips-fallback.md): A roll-back to 0.3.0 skips a standing fallback.
- [bug-large-agent-on-the-default-heap](bug-large-agent-on-the-default-heap.md): An agent with many sites and the default heap stalls.
- [bug-large-backup-cannot-be-restored](bug-large-backup-cannot-be-restored.md): A large backup could not be restored.
- [bug-large-lane-unmeasured-after-takeover](bug-large-lane-unmeasured-after-takeover.md): A large lane's viewers go unmeasured after a takeover.
- [bug-late-reporter-never-lowered](bug-late-reporter-never-lowered.md): A viewer whose reports were 1.2 s late stopped being measured.
- [bug-late-site-removes-a-watched-channel](bug-late-site-removes-a-watched-channel.md): A late site's hand-back removes a confirmed, watched channel.
- [bug-late-web-report-raises](bug-late-web-report-raises.md): An undated web report raised a viewer, however late it came.
- [bug-later-restore-revokes-kept-token](bug-later-restore-revokes-kept-token.md): A token that one restore kept was revoked by the next.
- [bug-leaver-rejoins-a-full-site](bug-leaver-rejoins-a-full-site.md): A viewer that had just left could join a full site again.
- [bug-left-above-its-link](bug-left-above-its-link.md): A viewer stayed above its link though a lower tier had room.
- [bug-listed-controller-stops-expiries](bug-listed-controller-stops-expiries.md): Nothing expired between `cluster add` and the newcomer's start.
- [bug-listener-throw-hangs-every-viewer](bug-listener-throw-hangs-every-viewer.md): One throw in a Java listener hung every viewer.
- [bug-locale-named-but-not-installed](bug-locale-named-but-not-installed.md): Arguments were garbled under a locale that is not installed.
- [bug-lone-owner-cannot-fall-back](bug-lone-owner-cannot-fall-back.md): An owner that has lost its standby cannot fall back after its forwarder's restart.
- [bug-lone-restored-controller-never-serves](bug-lone-restored-controller-never-serves.md): A controller restored without all others waited for them.
- [bug-lone-restored-founder-ignores-peers](bug-lone-restored-founder-ignores-peers.md): A controller that was restored alone trusted an old disk, whatever its `--peer`.
- [bug-long-bursts-look-drained](bug-long-bursts-look-drained.md): A group with long bursts was learnt to have no gaps.
- [bug-look-ups-strand-and-stall-viewers](bug-look-ups-strand-and-stall-viewers.md): A name server's fault stranded viewers, or stalled them.
- [bug-lost-answer-sends-change-twice](bug-lost-answer-sends-change-twice.md): A command sent a change twice, and reported the second copy's refusal.
- [bug-lost-disk-drops-stopped-monitors-reading](bug-lost-disk-drops-stopped-monitors-reading.md): An empty forwarder disk ended a stopped monitor's reading.
- [bug-lost-fallback-number-reused](bug-lost-fallback-number-reused.md): A record reused the number of a lost fallback.
- [bug-lost-items-are-left-out-in-silence](bug-lost-items-are-left-out-in-silence.md): Lost channels and devices are left out without a word.
- [bug-lowered-for-an-equal](bug-lowered-for-an-equal.md): A viewer was lowered to raise its equal.
- [bug-lowered-share-commits-for-ever](bug-lowered-share-commits-for-ever.md): A lowered share committed records for ever.
- [bug-m3u-entry-dropped-unnamed](bug-m3u-entry-dropped-unnamed.md): An M3U entry without an address was dropped unnamed.
- [bug-many-shards-lose-quorum-to-reads](bug-many-shards-lose-quorum-to-reads.md): With many shards, reads raised a false `no_quorum`.
- [bug-mend-guesses-after-a-lost-table](bug-mend-guesses-after-a-lost-table.md): A mend guesses what a lost table held.
- [bug-monitor-counts-the-upload-shaper](bug-monitor-counts-the-upload-shaper.md): A site that uploaded more than it watched had the wrong shaper counted.
- [bug-monitor-exempt-tv-counted-as-shaped](bug-monitor-exempt-tv-counted-as-shaped.md): TV that bypassed the ingress shaper was held to its rate.
- [bug-monitor-ignores-shaper-of-a-router-port](bug-monitor-ignores-shaper-of-a-router-port.md): The monitor ignores the outgoing shaper of any router port of a bridge.
- [bug-monitor-mirrored-tv-counted-as-shaped](bug-monitor-mirrored-tv-counted-as-shaped.md): Mirrored TV was counted as shaped, and a dead redirect as no limit.
- [bug-monitor-two-overwrite-each-other](bug-monitor-two-overwrite-each-other.md): With two monitors at a site, the last to speak counted.
- [bug-monitors-name-read-as-no-link](bug-monitors-name-read-as-no-link.md): A monitor's name without a reading counted as a link of 0.
- [bug-move-to-another-forwarder-never-settles](bug-move-to-another-forwarder-never-settles.md): Agents with two forwarders took a site from each other for ever.
- [bug-moved-site-forgets-hold-downs](bug-moved-site-forgets-hold-downs.md): Moving a large site lost its hold-downs.
- [bug-moved-site-loses-its-keys](bug-moved-site-loses-its-keys.md): A site that moves to another forwarder loses the keys that only it had.
- [bug-name-of-two-agents-strands-viewers](bug-name-of-two-agents-strands-viewers.md): A look-up took viewers away from a healthy owner.
- [bug-nat-hides-the-new-owner](bug-nat-hides-the-new-owner.md): A viewer behind a NAT does not hear a new owner.
- [bug-new-agent-prolongs-a-claim](bug-new-agent-prolongs-a-claim.md): A change of agent prolongs a silent viewer's claim.
- [bug-new-key-ticket-is-not-genuine](bug-new-key-ticket-is-not-genuine.md): A cut-off agent called a ticket under a new key not genuine.
- [bug-new-port-is-unguarded](bug-new-port-is-unguarded.md): A new port is unguarded until the next survey.
- [bug-odd-address-kills-every-controller](bug-odd-address-kills-every-controller.md): An odd address stopped the controllers for good.
- [bug-offloaded-bridge-goes-unnoticed](bug-offloaded-bridge-goes-unnoticed.md): An offloaded bridge was not detected.
- [bug-old-disk-drops-stopped-monitors-reading](bug-old-disk-drops-stopped-monitors-reading.md): An old forwarder disk ended a stopped monitor's reading.
- [bug-old-disk-ended-reading](bug-old-disk-ended-reading.md): An old forwarder disk brought back an ended link reading.
- [bug-old-disk-never-catches-up](bug-old-disk-never-catches-up.md): An old disk whose peers had been replaced never caught up.
- [bug-old-disk-revives-replaced-monitor](bug-old-disk-revives-replaced-monitor.md): An old disk brought back a replaced monitor's reading.
- [bug-old-disk-revokes-new-token](bug-old-disk-revokes-new-token.md): A token that was granted on an old disk was revoked when a site returned.
- [bug-old-forwarder-disk-overspends](bug-old-forwarder-disk-overspends.md): A forwarder with an old disk delivers above a budget that is in force.
- [bug-old-reports-raise-a-lossy-viewer](bug-old-reports-raise-a-lossy-viewer.md): Neighbours' old reports raise a lossy viewer.
- [bug-old-rotation-voids-hand-back](bug-old-rotation-voids-hand-back.md): Sites were not believed if 0.4.0 had retired the backup's ticket key.
- [bug-old-rules-darken-a-moved-line](bug-old-rules-darken-a-moved-line.md): A stopped forwarder's rules darkened a line that had moved to another bridge.
- [bug-old-tune-decides-the-tier](bug-old-tune-decides-the-tier.md): A tune that was 12 s old decided the tier.
- [bug-one-datagram-expires-an-audience](bug-one-datagram-expires-an-audience.md): One datagram in an outage made a whole audience expire.
- [bug-one-fast-controller-expires-tickets](bug-one-fast-controller-expires-tickets.md): One fast controller had valid tickets refused everywhere.
- [bug-one-lost-report-behind-a-slow-path](bug-one-lost-report-behind-a-slow-path.md): Behind a slow path, one lost report got a viewer lowered.
- [bug-open-gop-h264-splice](bug-open-gop-h264-splice.md): A move between open-GOP H.264 tiers showed wrong pictures.
- [bug-open-quote-drops-table-rows](bug-open-quote-drops-table-rows.md): An open quotation mark dropped the rest of a table.
- [bug-overload-refuses-critical-for-basic](bug-overload-refuses-critical-for-basic.md): Under overload, critical joins were refused while basic viewers were served.
- [bug-override-asked-for-ever](bug-override-asked-for-ever.md): An override on a removed channel was asked for every 2 s.
- [bug-own-loss-under-the-peak-strands-viewers](bug-own-loss-under-the-peak-strands-viewers.md): Own loss just above a shared one strands viewers on the lowest tier.
- [bug-own-overflow-under-the-peak-is-never-lowered](bug-own-overflow-under-the-peak-is-never-lowered.md): An overflow that a quarter of the viewers have is never lowered.
- [bug-owner-cut-from-viewers-drops-them](bug-owner-cut-from-viewers-drops-them.md): An owner that its viewers could not reach dropped them all.
- [bug-paced-viewers-climb-into-an-overflow](bug-paced-viewers-climb-into-an-overflow.md): Paced viewers are tried ever higher into an overflow.
- [bug-paced-viewers-still-climb](bug-paced-viewers-still-climb.md): Paced viewers still climb after a quiet second or a restart.
- [bug-parked-beside-a-recovered-link](bug-parked-beside-a-recovered-link.md): Viewers were parked though one whose link had recovered could share their group.
- [bug-parked-for-a-weak-link](bug-parked-for-a-weak-link.md): One viewer's weak link parked others.
- [bug-parked-to-resume-an-equal](bug-parked-to-resume-an-equal.md): A viewer was parked to resume its equal on another channel.
- [bug-pause-ends-cut-early](bug-pause-ends-cut-early.md): After a pause, a timed cut ended early.
- [bug-paused-agent-never-falls-back](bug-paused-agent-never-falls-back.md): An agent took its own pause for a slow disk, for good.
- [bug-paused-forwarder-keeps-handoff](bug-paused-forwarder-keeps-handoff.md): A handoff outlasted its 2 s while the forwarder was paused or dead.
- [bug-paused-owner-jumps-the-line](bug-paused-owner-jumps-the-line.md): A replaced owner went to the head of the standbys' line.
- [bug-pending-budget-hides-budget-in-force](bug-pending-budget-hides-budget-in-force.md): A pending budget hid the one in force from a stale standby.
- [bug-plan-switches-codecs](bug-plan-switches-codecs.md): `tiercast plan` let every device switch codec.
- [bug-planner-not-fixed](bug-planner-not-fixed.md): Known faults of the planner that were weighed and left.
- [bug-priority-change-ends-loss-hold](bug-priority-change-ends-loss-hold.md): A change of priority ended the hold-down for loss.
- [bug-priority-flood-empties-audit](bug-priority-flood-empties-audit.md): One token could push all other priority changes out of the audit trail.
- [bug-proxy-keeps-aborted-waits](bug-proxy-keeps-aborted-waits.md): The proxy kept a wait open that its player had given up.
- [bug-python-example-dies-offline](bug-python-example-dies-offline.md): The Python example died when its box had no address.
- [bug-python-example-looks-up-too-late](bug-python-example-looks-up-too-late.md): The Python example looked a silent agent up only every 20 s.
- [bug-python-example-stalls-without-name-server](bug-python-example-stalls-without-name-server.md): The Python example stood still while the name server was silent.
- [bug-raised-share-misses-standing-reading](bug-raised-share-misses-standing-reading.md): A raised share missed a standing reading after a restart.
- [bug-reading-keeps-old-tv-share](bug-reading-keeps-old-tv-share.md): A standing link reading kept the old `tv_share`.
- [bug-reboot-loses-a-later-key](bug-reboot-loses-a-later-key.md): After a restore, a reboot with the agent first lost the later ticket key.
- [bug-recover-forks-ledger](bug-recover-forks-ledger.md): A recovery forked a site's ledger.
- [bug-recover-parks-viewers](bug-recover-parks-viewers.md): A recovery parked the viewers of a newer channel.
- [bug-recovery-forgets-its-generation](bug-recovery-forgets-its-generation.md): A recovery's generation was lost if every controller died.
- [bug-redirect-makes-an-old-report-fresh](bug-redirect-makes-an-old-report-fresh.md): A redirect made an old undated report fresh.
- [bug-redirected-reports-are-too-old](bug-redirected-reports-are-too-old.md): After a takeover, a web player with a fixed URL was never measured.
- [bug-redundancy-alert-blames-healthy-controllers](bug-redundancy-alert-blames-healthy-controllers.md): The redundancy alert named the healthy controllers too.
- [bug-refused-budget-takes-effect](bug-refused-budget-takes-effect.md): A refused declaration took effect after a change of leader.
- [bug-refused-withdrawal-takes-effect](bug-refused-withdrawal-takes-effect.md): A refused withdrawal took effect.
- [bug-region-cut-misses-sites](bug-region-cut-misses-sites.md): A region's cut missed sites whose region differed in punctuation.
- [bug-remove-leaves-two-controllers](bug-remove-leaves-two-controllers.md): `cluster remove` could leave two controllers.
- [bug-removed-controllers-number-given-again](bug-removed-controllers-number-given-again.md): A removed controller's number was given again.
- [bug-removed-device-wedges-fallen-site](bug-removed-device-wedges-fallen-site.md): Removing a device wedged a site that had fallen back.
- [bug-removed-sites-overrides-take-room](bug-removed-sites-overrides-take-room.md): The overrides of a removed site took room for good.
- [bug-renewal-fails-over-to-the-standby](bug-renewal-fails-over-to-the-standby.md): Every renewal of a certificate made the standby take over.
- [bug-repeat-keeps-old-expiry](bug-repeat-keeps-old-expiry.md): A cut with no end was confirmed, and expired all the same.
- [bug-repeated-mends-choke-the-link](bug-repeated-mends-choke-the-link.md): One cut at a large site filled its control link with copies of its table.
- [bug-repeated-report-is-no-sign-of-life](bug-repeated-report-is-no-sign-of-life.md): A web player that reported every second was expired.
- [bug-replace-at-same-address-hangs](bug-replace-at-same-address-hangs.md): `cluster replace` at the dead controller's own address never ended.
- [bug-replaced-agent-calls-web-players-back](bug-replaced-agent-calls-web-players-back.md): A replaced agent called web players back.
- [bug-replaced-owners-mend-is-judged](bug-replaced-owners-mend-is-judged.md): The checker reports a lowering that no viewer was given.
- [bug-request-that-fits-expires-an-audience](bug-request-that-fits-expires-an-audience.md): A request that fitted ended an absent audience's sessions.
- [bug-restart-ends-a-slow-viewers-claim](bug-restart-ends-a-slow-viewers-claim.md): A restart of the agent ends the claim of a viewer that reports seldom.
- [bug-restless-site-refuses-for-an-unmet-claim](bug-restless-site-refuses-for-an-unmet-claim.md): A restless site refused joins for a claim that it never met.
- [bug-restore-after-key-rotation-parks-viewers](bug-restore-after-key-rotation-parks-viewers.md): A restore refused the catalog after a rotation of ticket keys.
- [bug-restore-drops-repeated-revocation](bug-restore-drops-repeated-revocation.md): A revocation after a restore was dropped when the site returned.
- [bug-restore-loses-confirmed-withdrawal](bug-restore-loses-confirmed-withdrawal.md): A restored cluster dropped a withdrawal that it had confirmed.
- [bug-restore-reorders-two-tokens-readings](bug-restore-reorders-two-tokens-readings.md): A restore brings back an older reading if two tokens have pushed for one source.
- [bug-restore-revives-withdrawn-budget](bug-restore-revives-withdrawn-budget.md): A restore brought back a cut that had been withdrawn.
- [bug-restore-revives-withdrawn-reading](bug-restore-revives-withdrawn-reading.md): A reading that was withdrawn after a restore came back.
- [bug-restore-revokes-tokens-late](bug-restore-revokes-tokens-late.md): After a quick restore, a revoked token worked for up to 30 s.
- [bug-restore-shrinks-uplink-parks-viewers](bug-restore-shrinks-uplink-parks-viewers.md): A restore put a site's old uplink back.
- [bug-restore-undoes-applied-uplink](bug-restore-undoes-applied-uplink.md): A network that was applied after a restore was undone, or undid too much.
- [bug-restore-undoes-change-made-during-upgrade](bug-restore-undoes-change-made-during-upgrade.md): A restore undid an uplink that a controller of 0.4.0 had changed.
- [bug-restore-without-an-unknown-controller](bug-restore-without-an-unknown-controller.md): `restore --without` takes a number that the backup lacks.
- [bug-restored-cluster-forgets-revoked-certificate](bug-restored-cluster-forgets-revoked-certificate.md): A restored cluster forgot a revoked certificate at its next restart.
- [bug-restored-cluster-says-not-watching](bug-restored-cluster-says-not-watching.md): A restored cluster called a watching viewer `not_watching`.
- [bug-restored-cluster-takes-unheard-site-for-empty](bug-restored-cluster-takes-unheard-site-for-empty.md): A restored cluster took a site that had not reported for an empty one.
- [bug-restored-site-numbers-from-one-again](bug-restored-site-numbers-from-one-again.md): After a restore without the site's table, running clients ignored their assignments.
- [bug-retired-key-viewer-is-lost](bug-retired-key-viewer-is-lost.md): A viewer on a retired key could neither report nor leave.
- [bug-reused-config-version-kills-both-agents](bug-reused-config-version-kills-both-agents.md): One site's bad state stopped both agents.
- [bug-revoked-controller-collects-tokens](bug-revoked-controller-collects-tokens.md): Commands sent their token to a revoked controller.
- [bug-revoked-controller-goes-on-answering](bug-revoked-controller-goes-on-answering.md): A revoked controller went on answering.
- [bug-revoked-owner-keeps-web-players](bug-revoked-owner-keeps-web-players.md): A revoked owner kept its web players.
- [bug-revoked-token-at-cut-off-controller](bug-revoked-token-at-cut-off-controller.md): A revoked token still reads at a controller that has not heard of it.
- [bug-revoked-token-finishes-held-call](bug-revoked-token-finishes-held-call.md): A revoked token finished a call that it had held open.
- [bug-revoked-viewer-still-joins](bug-revoked-viewer-still-joins.md): Overrides were confirmed before the site had them.
- [bug-rollback-is-not-what-was-shown](bug-rollback-is-not-what-was-shown.md): A rollback gives something other than its preview.
- [bug-run-passes-though-nobody-is-raised](bug-run-passes-though-nobody-is-raised.md): The checker passed a run in which half of the viewers were never raised.
- [bug-safe-to-restart-on-old-news](bug-safe-to-restart-on-old-news.md): The API called a restart safe on news that was 3 s old.
- [bug-saved-rules-darken-newer-ports](bug-saved-rules-darken-newer-ports.md): Loading a saved ruleset darkened every port that was added since.
- [bug-seal-doubles-a-commit](bug-seal-doubles-a-commit.md): A commit took an extra sync wherever a log file ended.
- [bug-second-restore-parks-viewers](bug-second-restore-parks-viewers.md): An agent that started after a restore could not hand the channels back.
- [bug-second-restore-undoes-revocation](bug-second-restore-undoes-revocation.md): A backup of an unreported site undid later overrides there.
- [bug-second-rise-skips-the-late-wave](bug-second-rise-skips-the-late-wave.md): A second rise reached lower priorities without their extra wait.
- [bug-second-upgrade-revives-reading](bug-second-upgrade-revives-reading.md): An upgrade after a roll-back brought back a withdrawn reading.
- [bug-second-upgrade-undoes-an-apply](bug-second-upgrade-undoes-an-apply.md): A second upgrade takes a stale `catalog` file for lost history (open).
- [bug-seldom-old-ticket-demotes-a-viewer](bug-seldom-old-ticket-demotes-a-viewer.md): A second player that seldom shows an old ticket demotes the viewer.
- [bug-shaka-that-catches-up-is-lowered](bug-shaka-that-catches-up-is-lowered.md): A healthy player that caught up with the live edge was lowered.
- [bug-shared-loss-blamed-on-viewers](bug-shared-loss-blamed-on-viewers.md): Loss that every viewer shared was blamed on each one's line.
- [bug-shared-loss-lowers-a-stream-below-its-peak](bug-shared-loss-lowers-a-stream-below-its-peak.md): Shared loss drove a stream below its peak to the lowest tier.
- [bug-shared-loss-lowers-seldom-reporters](bug-shared-loss-lowers-seldom-reporters.md): Shared loss lowered viewers that seldom report.
- [bug-shared-loss-strands-paced-viewers](bug-shared-loss-strands-paced-viewers.md): Slight shared loss kept paced viewers low.
- [bug-shared-loss-walks-a-surfer-down](bug-shared-loss-walks-a-surfer-down.md): Shared loss walked a surfing viewer down to its lowest tier.
- [bug-simulated-operator-undoes-its-own-change](bug-simulated-operator-undoes-its-own-change.md): The restore mix says that the catalog is lost, after its own operator has replaced it.
- [bug-site-put-back-second-is-not-awaited](bug-site-put-back-second-is-not-awaited.md): A site that a second change put back after a restore was not awaited.
- [bug-sites-forget-old-revocations](bug-sites-forget-old-revocations.md): A restore revives a token that was revoked over 500 revocations ago.
- [bug-sleeper-never-finds-moved-agent](bug-sleeper-never-finds-moved-agent.md): A viewer that slept while its only agent moved never found it.
- [bug-slight-shared-loss-hides-a-narrow-line](bug-slight-shared-loss-hides-a-narrow-line.md): Slight shared loss hid a narrow line.
- [bug-slow-disks-block-withdrawals](bug-slow-disks-block-withdrawals.md): With slow disks, cuts worked but no withdrawal did.
- [bug-slow-follower-probed](bug-slow-follower-probed.md): A follower with slow syncs was probed, and so missed a sync.
- [bug-slow-leader-shows-as-no-quorum](bug-slow-leader-shows-as-no-quorum.md): A slow leader showed as a lost quorum.
- [bug-slow-round-trip-raises-nobody](bug-slow-round-trip-raises-nobody.md): Behind a round trip of 1.2 s nobody was ever raised.
- [bug-slow-uploads-hang-the-agent](bug-slow-uploads-hang-the-agent.md): Unfinished uploads hung the agent.
- [bug-snmp-cut-waits-for-a-walk](bug-snmp-cut-waits-for-a-walk.md): A cut that SNMP had shown waited for a walk of every name.
- [bug-snmp-cut-waits-where-rows-are-sparse](bug-snmp-cut-waits-where-rows-are-sparse.md): A cut that SNMP shows takes 9 s where the rows have gaps.
- [bug-snmp-move-among-sparse-rows-is-a-cut](bug-snmp-move-among-sparse-rows-is-a-cut.md): An uplink that moved among sparse SNMP rows counted as cut.
- [bug-snmp-name-with-nul-or-accent](bug-snmp-name-with-nul-or-accent.md): An `ifName` with a NUL or an accent was said not to exist.
- [bug-snmp-sixteen-members-too-big](bug-snmp-sixteen-members-too-big.md): Sixteen interfaces did not fit one answer.
- [bug-socket-hears-of-expiry-that-never-was](bug-socket-hears-of-expiry-that-never-was.md): A socket player that never watched heard that its session had expired.
- [bug-socket-misses-expiry](bug-socket-misses-expiry.md): A socket was never told that its session had expired.
- [bug-stale-reading-after-partition](bug-stale-reading-after-partition.md): A link reading that was 13 s old parked viewers.
- [bug-stale-standby-overspends](bug-stale-standby-overspends.md): A standby put a table from before a cut on an empty forwarder.
- [bug-stale-standby-revives-withdrawn-reading](bug-stale-standby-revives-withdrawn-reading.md): A stale standby handed back a withdrawn reading.
- [bug-stalled-lane-complains-too-soon](bug-stalled-lane-complains-too-soon.md): A lane that had stalled could blame its controllers before it had read its sockets.
- [bug-stand-in-names-no-standby](bug-stand-in-names-no-standby.md): A stand-in named no standby.
- [bug-standby-doubts-a-vouched-table](bug-standby-doubts-a-vouched-table.md): After a forwarder's restart, a quiet site's standby made no fallback.
- [bug-standby-lost-after-partition](bug-standby-lost-after-partition.md): After a short partition, a healthy standby dropped off the roster for good.
- [bug-standby-never-names-the-owner-to-a-browser](bug-standby-never-names-the-owner-to-a-browser.md): A standby never named the owner to a web player.
- [bug-starved-controllers](bug-starved-controllers.md): Starved controllers are slow, and agents made that worse.
- [bug-step-to-an-unplayable-tier](bug-step-to-an-unplayable-tier.md): A viewer with sparse reports stayed below a tier that it cannot play.
- [bug-stranded-viewer-expires](bug-stranded-viewer-expires.md): Stranded viewers expired once the new owner had restarted.
- [bug-stray-marks-between-a-rows-numbers](bug-stray-marks-between-a-rows-numbers.md): Stray quotation marks between a row's numbers still swallowed it.
- [bug-superseded-cut-falls-back](bug-superseded-cut-falls-back.md): A site fell back for a cut that was answered `superseded`.
- [bug-surfing-reversals](bug-surfing-reversals.md): Surfing in a deep shortage reversed viewers too often.
- [bug-swinging-link-keeps-viewers-low](bug-swinging-link-keeps-viewers-low.md): A link that swung well above the load kept viewers low for ever.
- [bug-switched-off-audience-keeps-its-room](bug-switched-off-audience-keeps-its-room.md): An audience that was switched off keeps its room, and the next join is refused.
- [bug-takeover-calls-old-address](bug-takeover-calls-old-address.md): A new owner called a viewer at its old address.
- [bug-takeover-crowns-the-old-ticket](bug-takeover-crowns-the-old-ticket.md): A takeover or a lull made a viewer's old ticket win for good.
- [bug-takeover-undoes-renewal](bug-takeover-undoes-renewal.md): A takeover undid a ticket's renewal.
- [bug-ticket-secret-in-the-clear](bug-ticket-secret-in-the-clear.md): A ticket's secret travelled in the clear by default.
- [bug-timely-readings-dropped-as-late](bug-timely-readings-dropped-as-late.md): Timely readings were dropped as late.
- [bug-ts-av1-spliced-at-any-picture](bug-ts-av1-spliced-at-any-picture.md): AV1 was spliced at any picture.
- [bug-ts-listed-video-never-sent](bug-ts-listed-video-never-sent.md): A listed picture that was not sent silenced the program.
- [bug-ts-one-bad-dts-sticks](bug-ts-one-bad-dts-sticks.md): One wrong DTS spoiled every later picture's.
- [bug-ts-receiver-plays-strangers-datagrams](bug-ts-receiver-plays-strangers-datagrams.md): A neighbour could put its own pictures into a viewer's channel.
- [bug-ts-rtp-restart-taken-for-late](bug-ts-rtp-restart-taken-for-late.md): After an RTP sender's restart, datagrams were dropped as late.
- [bug-ts-sound-leaves-time-line-at-failover](bug-ts-sound-leaves-time-line-at-failover.md): At a change of encoder, sound left the time line.
- [bug-ts-wrapped-pes-length](bug-ts-wrapped-pes-length.md): A PES length that had wrapped damaged every picture.
- [bug-tune-after-a-pause-loses-its-report](bug-tune-after-a-pause-loses-its-report.md): A tune after a pause loses the bandwidth that it carries.
- [bug-tv-share-change-parks-unpreviewed](bug-tv-share-change-parks-unpreviewed.md): `config apply` parked viewers after a preview that moved nobody.
- [bug-two-late-raises](bug-two-late-raises.md): Two late raises whose fixes had lacked tests.
- [bug-two-tickets-flap-a-neighbour](bug-two-tickets-flap-a-neighbour.md): Two tickets made a neighbour's picture come and go.
- [bug-unchanged-budget-shown-as-pending](bug-unchanged-budget-shown-as-pending.md): A call that changed no budget raised `budget_pending`.
- [bug-uncommitted-cut-parks-viewers](bug-uncommitted-cut-parks-viewers.md): With one link between controllers down, a cut moved viewers and was never committed.
- [bug-unconfirmed-handoff-stops-the-picture](bug-unconfirmed-handoff-stops-the-picture.md): A forwarder that stopped before confirming a handoff stopped the picture.
- [bug-undated-web-reports-are-dropped-silently](bug-undated-web-reports-are-dropped-silently.md): Undated web reports 4 s apart never counted.
- [bug-undo-after-a-restore-does-not-undo](bug-undo-after-a-restore-does-not-undo.md): After a restore, the printed undo does not undo.
- [bug-undone-apply-still-rules](bug-undone-apply-still-rules.md): An undone apply still overrules the sites (partly open).
- [bug-uneven-shared-loss-lowers-seldom-reporters](bug-uneven-shared-loss-lowers-seldom-reporters.md): Shared loss that varies lowers viewers that seldom report.
- [bug-unheard-site-has-no-stand-in](bug-unheard-site-has-no-stand-in.md): Nobody stood in at a site that heard but was not heard.
- [bug-unhosted-site-looks-ok](bug-unhosted-site-looks-ok.md): A site that its forwarder no longer hosts showed as `ok`.
- [bug-unnumbered-withdrawal-misses-a-cut](bug-unnumbered-withdrawal-misses-a-cut.md): A withdrawal without a sequence does not stop a cut that is on its way.
- [bug-unplanned-requests-are-never-refused](bug-unplanned-requests-are-never-refused.md): A request that waited seconds to be planned was not refused.
- [bug-unplayable-for-max-groups](bug-unplayable-for-max-groups.md): A playable channel was refused as `UNPLAYABLE`.
- [bug-unsaved-forwarder-called-safe](bug-unsaved-forwarder-called-safe.md): A forwarder that could not save was called safe to restart.
- [bug-unsettled-join-is-never-called-off](bug-unsettled-join-is-never-called-off.md): The example viewers left an unsettled join behind.
- [bug-unspent-claim-blocks-all](bug-unspent-claim-blocks-all.md): A claim in the last 1% was never met, yet blocked all lower priorities.
- [bug-upgrade-counted-as-recovery](bug-upgrade-counted-as-recovery.md): An upgrade of the uplink counted as a recovery.
- [bug-upgrade-reorders-link-readings](bug-upgrade-reorders-link-readings.md): After an upgrade, an older link reading replaced a newer one.
- [bug-viewer-above-its-link-blocks-a-join](bug-viewer-above-its-link-blocks-a-join.md): A basic viewer above its link got a critical join refused.
- [bug-viewer-bounces-off-a-lone-owner](bug-viewer-bounces-off-a-lone-owner.md): A viewer went to and fro between a stand-in and an owner that heard nobody.
- [bug-viewer-ignores-the-redirect-back](bug-viewer-ignores-the-redirect-back.md): A viewer that followed its agent's name away from the owner never came back.
- [bug-viewer-message-stops-agent](bug-viewer-message-stops-agent.md): An exception over a viewer's message stopped the agent.
- [bug-viewers-cannot-reach-their-agent](bug-viewers-cannot-reach-their-agent.md): Viewers that could not reach their agent expired, or heard of no move.
- [bug-web-players-use-up-the-descriptors](bug-web-players-use-up-the-descriptors.md): Two lanes of web players took all the files.
- [bug-what-players-still-suffer](bug-what-players-still-suffer.md): Faults of players and their clocks that stay.
- [bug-why-blames-a-line-without-evidence](bug-why-blames-a-line-without-evidence.md): `why` blamed a viewer's line where the site could not know.
- [bug-why-calls-web-viewer-untold](bug-why-calls-web-viewer-untold.md): `why` called a web player untold, though every answer told it.
- [bug-why-hides-a-viewer-that-cannot-be-told](bug-why-hides-a-viewer-that-cannot-be-told.md): After an agent's restart, `why` hid that a viewer had not been told.
- [bug-why-shows-a-move-that-was-never-made](bug-why-shows-a-move-that-was-never-made.md): While the forwarder was down, `why` showed moves that were never made.
- [bug-withdrawal-across-releases-answers-wrongly](bug-withdrawal-across-releases-answers-wrongly.md): A withdrawal of 0.4.0 was confirmed and ignored.
- [bug-withdrawal-finds-nothing-yet-ends-cut](bug-withdrawal-finds-nothing-yet-ends-cut.md): A withdrawal said that it had found nothing, and then ended a cut.
- [bug-withdrawn-change-old-address](bug-withdrawn-change-old-address.md): A withdrawn change of channel gave a whole group its old address back.
- [bug-withdrawn-reading-returns](bug-withdrawn-reading-returns.md): A withdrawn reading came back after a forwarder's restart.
- [bug-wobble-counts-as-recovery](bug-wobble-counts-as-recovery.md): A tick of 10 kbit/s counted as a recovery.
- [bug-wrong-agent-clock-judges-tickets](bug-wrong-agent-clock-judges-tickets.md): Tickets expired by the agent's own clock.
- [bug-wrong-clock-blocks-cuts](bug-wrong-clock-blocks-cuts.md): One fast clock silenced a source.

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
