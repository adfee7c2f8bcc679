# Bugs

Each note says who found the bug, its cause, its fix and its test. [The known issues](../../README.md#known-issues) list those that are open.

- [a-request-ends-the-doubt-about-loss](a-request-ends-the-doubt-about-loss.md): A request blames a viewer for loss that is in doubt.
- [a-request-unshares-a-loss](a-request-unshares-a-loss.md): A neighbour's slow request made a shared loss count as the others' own.
- [a-ride-that-a-mate-blocked](a-ride-that-a-mate-blocked.md): A screen was lowered because its mate stood in its way.
- [accepted-changes-test-races-an-expiry](accepted-changes-test-races-an-expiry.md): `AcceptedChangesTest` races a tier's expiry.
- [add-takes-anothers-port](add-takes-anothers-port.md): `cluster add` took a port of another controller.
- [address-text-ignored](address-text-ignored.md): A changed `address_text` was ignored with 200.
- [admission-takes-a-waiting-viewers-room](admission-takes-a-waiting-viewers-room.md): An admission took a waiting viewer's room.
- [agent-crashes-as-it-binds](agent-crashes-as-it-binds.md): An agent that restarted under load could crash as it bound its port.
- [agent-restart-clears-alarms](agent-restart-clears-alarms.md): An agent's restart cleared `agent_takeover`, and turned `no_standby` into advice.
- [alarms-missing-from-history](alarms-missing-from-history.md): Most of the controllers' own alarms were missing from the history.
- [alerts-name-the-wrong-things](alerts-name-the-wrong-things.md): Alerts named the wrong regions, causes and controllers.
- [aligned-row-is-swallowed](aligned-row-is-swallowed.md): Stray quotation marks swallow a row that alone has a space.
- [an-agent-fills-a-controllers-memory](an-agent-fills-a-controllers-memory.md): An agent could make a controller buffer 64 MiB on each link.
- [appender-swallows-lost-rows](appender-swallows-lost-rows.md): Rows could vanish from a minute that counted as whole.
- [apply-leaves-only-disabled-tiers](apply-leaves-only-disabled-tiers.md): A change of the network left a channel with only disabled tiers.
- [arguments-garbled-without-locale](arguments-garbled-without-locale.md): Without a locale, a name with an accent was garbled.
- [asking-again-lowers-the-asker](asking-again-lowers-the-asker.md): A viewer that asked for the channel that it had was lowered.
- [asking-again-undoes-a-move-down](asking-again-undoes-a-move-down.md): A request for the same channel undid a move down that it crossed.
- [audit-forgets-budgets-of-removed-site](audit-forgets-budgets-of-removed-site.md): Removing a site took its budgets out of the audit trail.
- [backup-lacks-confirmed-budgets](backup-lacks-confirmed-budgets.md): A backup without a quorum lacked confirmed budgets.
- [backup-outgrows-the-json-reader](backup-outgrows-the-json-reader.md): A backup outgrew the JSON reader.
- [bad-feeds-pass-for-congestion](bad-feeds-pass-for-congestion.md): Two bad feeds kept a healthy site low.
- [bad-last-batch-passes-for-torn](bad-last-batch-passes-for-torn.md): A bad byte in a log's last batch passed for a torn write.
- [basic-join-takes-a-critical-group](basic-join-takes-a-critical-group.md): A basic join cost a critical viewer its group.
- [basic-viewers-marks-go-stale](basic-viewers-marks-go-stale.md): The report misjudged `basic` viewers.
- [blind-second-monitor](blind-second-monitor.md): A blind monitor raised no alarm beside a healthy one.
- [blind-standby-refuses](blind-standby-refuses.md): A standby that alone lacked the forwarder refused requests at a healthy site.
- [box-keeps-its-old-row](box-keeps-its-old-row.md): A box kept its old priority if its row changed while the relay restarted.
- [bridge-forgets-a-draining-groups-bursts](bridge-forgets-a-draining-groups-bursts.md): A bursty group's gap is forgotten while it drains.
- [bridge-handoff-takes-the-new-tier-back](bridge-handoff-takes-the-new-tier-back.md): A handoff took the new tier back.
- [bridge-hidden-entry-after-adding-source](bridge-hidden-entry-after-adding-source.md): A line kept two groups after a group was given a source.
- [bridge-join-starved-by-zapping](bridge-join-starved-by-zapping.md): An admitted viewer waited for its group as long as others changed channel.
- [bridge-keeps-temporary-entry](bridge-keeps-temporary-entry.md): A viewer's own temporary entry was taken for the forwarder's.
- [bridge-one-line-fills-the-table](bridge-one-line-fills-the-table.md): One line's IPv6 joins darkened the whole site.
- [bridge-pass-group-returns-late](bridge-pass-group-returns-late.md): A passed group returned up to 10 s after the uplink.
- [bridge-reload-drops-a-healthy-uplink](bridge-reload-drops-a-healthy-uplink.md): Two flushes of the firewall drop a healthy uplink.
- [bridge-saved-ruleset-leaves-lines-open](bridge-saved-ruleset-leaves-lines-open.md): Reloading a saved firewall left newer lines unguarded.
- [bridge-swap-with-scene-cuts](bridge-swap-with-scene-cuts.md): With key frames at scene cuts, most planned swaps lost up to two seconds.
- [bridge-v2-group-query-drops-source](bridge-v2-group-query-drops-source.md): One IGMPv2 query about a single group doubled the uplink's load.
- [browser-deaf-after-address-change](browser-deaf-after-address-change.md): The browser example was deaf after its machine changed address.
- [browser-redirect-loop-on-443](browser-redirect-loop-on-443.md): The browser example looped after a takeover on port 443.
- [browser-two-requests-one-id](browser-two-requests-one-id.md): Two requests had one id, and the second was called admitted.
- [budget-pending-after-restart](budget-pending-after-restart.md): `budget_pending` for a cut-off site whose budget has not changed.
- [budget-reported-failed-but-applied](budget-reported-failed-but-applied.md): `budget` reported a refusal, and the budget took effect.
- [burst-collapses-a-lane](burst-collapses-a-lane.md): A burst of channel changes collapsed a lane.
- [bursty-group-looks-drained](bursty-group-looks-drained.md): A group that came in bursts looked drained.
- [cancel-misses-an-unreported-site](cancel-misses-an-unreported-site.md): `budgets --cancel` missed a site that had yet to report.
- [caps-outlast-their-record](caps-outlast-their-record.md): Behind a slow log, a screen was held to an old share of its line.
- [change-after-a-restore-loses-later-channels](change-after-a-restore-loses-later-channels.md): A change of the network after a restore lost later channels, sites and devices.
- [changes-that-a-site-has-missed](changes-that-a-site-has-missed.md): Changes that a site has missed.
- [channel-change-deepens-a-hold-down](channel-change-deepens-a-hold-down.md): A regrouping lowered a viewer that had just held the new group's tier.
- [channel-change-lands-above-the-link](channel-change-lands-above-the-link.md): A change of channel landed far above the viewer's link.
- [channel-change-skips-a-better-row](channel-change-skips-a-better-row.md): A channel change skipped the line's free premium row.
- [check-goes-blind-on-a-paused-controller](check-goes-blind-on-a-paused-controller.md): The independent check went blind on a paused controller.
- [checker-excuses-lines](checker-excuses-lines.md): The checker left screens with a recent request out of a line's load.
- [checker-keeps-a-replaced-claim](checker-keeps-a-replaced-claim.md): The checker kept room for a request that its viewer had replaced.
- [checker-misdates-slow-records](checker-misdates-slow-records.md): The checker misdated records behind a slow commit.
- [claim-in-the-margin-blocks](claim-in-the-margin-blocks.md): A claim in the last 1% kept a lower priority waiting for good.
- [claimants-read-as-retired-keys](claimants-read-as-retired-keys.md): A note's claimants were read as retired ticket keys.
- [clear-before-the-report-is-lost](clear-before-the-report-is-lost.md): Enabling a tier or clearing a rule was undone after a restore.
- [cleared-override-is-in-force-too-early](cleared-override-is-in-force-too-early.md): A cleared override is called `in_force` before the ledger follows.
- [cleared-override-stays](cleared-override-stays.md): A cleared override stayed if the agent came up before the forwarder.
- [cleared-override-stays-after-empty-disk](cleared-override-stays-after-empty-disk.md): Clearing an override is answered `in_force`, but a basic viewer stays critical.
- [client-keeps-dead-address-of-name](client-keeps-dead-address-of-name.md): Viewers kept reporting to the old address of their agent's name.
- [clock-decides-cut-after-restore](clock-decides-cut-after-restore.md): After a restore, a clock decided whether a cut counted.
- [clock-jump-deletes-history](clock-jump-deletes-history.md): A jump of a controller's clock deleted its history.
- [clock-set-back-stays-pending](clock-set-back-stays-pending.md): A request from a clock that was set back stayed pending.
- [clock-step-makes-requests-guesses](clock-step-makes-requests-guesses.md): After a clock's step, requests got tiers far above their links.
- [cmcd-dated-by-agents-wrong-clock](cmcd-dated-by-agents-wrong-clock.md): CMCD events were dated by the agent's own clock.
- [cmcd-player-on-a-lower-track-is-not-lowered](cmcd-player-on-a-lower-track-is-not-lowered.md): A CMCD player on a lower track keeps its tier where the rungs are close.
- [cmcd-player-on-its-own-track-is-lowered](cmcd-player-on-its-own-track-is-lowered.md): A CMCD player on its own track was lowered.
- [cmcd-raises-viewer-past-its-link](cmcd-raises-viewer-past-its-link.md): A CMCD player was raised far past its link.
- [cmcd-set-ups-flood-during-outage](cmcd-set-ups-flood-during-outage.md): The CMCD set-ups made ever more calls while the agent was away.
- [collapse-of-a-narrow-home-inverts-priority](collapse-of-a-narrow-home-inverts-priority.md): A narrow home's collapse puts a critical screen below its mate.
- [collector-pause-costs-the-site](collector-pause-costs-the-site.md): Needless takeovers.
- [configuration-number-used-twice](configuration-number-used-twice.md): A number of the configuration was used twice.
- [console-history-small-faults](console-history-small-faults.md): Small faults of the console's history pages.
- [console-judges-a-preview-by-the-page](console-judges-a-preview-by-the-page.md): The console dropped a true preview, and could keep a false one.
- [console-misleads](console-misleads.md): The console called a pending budget "In force", and an alarm's link listed every site.
- [console-pages-choke-a-large-site](console-pages-choke-a-large-site.md): Six open console pages choked a large site's control link.
- [controller-unhealthy-after-two-lost-disks](controller-unhealthy-after-two-lost-disks.md): A controller once did not answer after two disks were lost.
- [controllers-key-regains-access-by-luck](controllers-key-regains-access-by-luck.md): `access grant` with a controller's key fails at random.
- [copied-key-folder-is-taken-for-a-node](copied-key-folder-is-taken-for-a-node.md): A copy of a node's keys was taken for a node.
- [corrected-rate-enables-a-disabled-tier](corrected-rate-enables-a-disabled-tier.md): Correcting a tier's rate put it back in service, and ended its reserve.
- [counters-come-before-the-table](counters-come-before-the-table.md): A restarted forwarder sent counters before its table.
- [crash-during-add-strands-shard](crash-during-add-strands-shard.md): A follower's crash at the start of a move stranded its shard.
- [crash-forgets-a-phones-last-request](crash-forgets-a-phones-last-request.md): A crash of the site's machine forgot the phones' requests of its last half second.
- [cut-off-controller-confirms-rollback](cut-off-controller-confirms-rollback.md): Answers from an old copy of the settings.
- [cut-off-controller-says-in-force](cut-off-controller-says-in-force.md): A cut-off controller confirmed a budget that had been lifted.
- [cut-off-refusals-vanish-without-a-gap](cut-off-refusals-vanish-without-a-gap.md): A cut-off site's refusals vanished from the history, with no gap.
- [cut-off-site-withholds-web-assignments](cut-off-site-withholds-web-assignments.md): after a joint restart, a cut-off site shows HTTP players no assignment.
- [cut-parks-for-a-weak-link](cut-parks-for-a-weak-link.md): A cut parks neighbours for one viewer's weak link.
- [damage-found-by-another-question](damage-found-by-another-question.md): A question misses the damage that another has just found.
- [damaged-log-darkens-sites](damaged-log-darkens-sites.md): One bad byte in a forwarder's log darkened all its sites.
- [dark-boxes-block-the-agent](dark-boxes-block-the-agent.md): Boxes that had gone dark blocked the agent's UDP socket.
- [dash-player-on-its-own-track-is-lowered](dash-player-on-its-own-track-is-lowered.md): A DASH player on its own track was lowered.
- [dashboard-doubles-at-change-of-leader](dashboard-doubles-at-change-of-leader.md): The dashboard doubled viewers and budgets when a leader changed.
- [data-folders-are-world-readable](data-folders-are-world-readable.md): Any local user could read the master ticket key.
- [dead-forwarder-darkens-its-sites](dead-forwarder-darkens-its-sites.md): A dead forwarder darkens its sites.
- [dead-lowest-tier-keeps-its-viewers](dead-lowest-tier-keeps-its-viewers.md): Viewers stayed on a dead or disabled lowest tier, and were put on one.
- [dead-tier-is-blamed-on-the-configuration](dead-tier-is-blamed-on-the-configuration.md): `why` said that the configuration had changed when an encoder stopped.
- [dead-tier-passes-its-viewers-over](dead-tier-passes-its-viewers-over.md): A dead tier's viewers were lowered though a higher tier fitted.
- [dearer-ladder-drops-a-divided-line](dearer-ladder-drops-a-divided-line.md): A slightly dearer ladder dropped every screen of a divided line.
- [delivered-request-is-refused-after-an-old-disk](delivered-request-is-refused-after-an-old-disk.md): A request that had been delivered was refused after an old disk.
- [departed-viewers-fill-the-site](departed-viewers-fill-the-site.md): Viewers that had left filled the site.
- [device-with-capitals-refuses-every-box](device-with-capitals-refuses-every-box.md): A capital in a device's name refused all its boxes.
- [directories-queue-behind-a-slow-disk](directories-queue-behind-a-slow-disk.md): Directories queued without bound behind a slow disk.
- [disabled-lowest-tier-leaves-its-mark](disabled-lowest-tier-leaves-its-mark.md): Disabling a lowest tier parked unasked, and left a silent viewer above its link.
- [disk-of-earlier-restore](disk-of-earlier-restore.md): A disk from an earlier restore of the same backup replaced the cluster's settings.
- [distant-phone-is-lowered](distant-phone-is-lowered.md): A distant phone was put on the lowest tier.
- [ditto-marks-as-names](ditto-marks-as-names.md): A ditto mark became a channel, or left a site out of its region.
- [download-lowers-the-tv](download-lowers-the-tv.md): What a line dropped of a download counted as its box's loss.
- [draining-site-shows-nowhere](draining-site-shows-nowhere.md): A removed site that still served viewers showed nowhere.
- [dual-stack-standby-loses-viewer](dual-stack-standby-loses-viewer.md): A standby wrote to an IPv4 viewer from its IPv6 socket.
- [earlier-mend-disarms-number-skip](earlier-mend-disarms-number-skip.md): An earlier mend kept an owner from skipping a lost fallback's numbers.
- [early-report-hides-an-outage](early-report-hides-an-outage.md): One report early in an outage let the audience expire.
- [empty-disk-lets-joins-lapse](empty-disk-lets-joins-lapse.md): A forwarder on an empty disk lets the site's joins lapse.
- [ended-dip-binds-beside-a-stopped-monitor](ended-dip-binds-beside-a-stopped-monitor.md): A dip that had ended went on binding beside a stopped monitor.
- [ended-dip-is-carried-out-beside-a-stopped-monitor](ended-dip-is-carried-out-beside-a-stopped-monitor.md): A dip that had ended in a cut-off was carried out beside a stopped monitor.
- [ended-sessions-ticket-sets-next-priority](ended-sessions-ticket-sets-next-priority.md): A ticket from an ended session sets the priority of the next.
- [epochs-go-back-after-a-restore](epochs-go-back-after-a-restore.md): After a restore, running clients never found their site again.
- [error-prints-terminal-escapes](error-prints-terminal-escapes.md): Errors printed a file's terminal escapes.
- [errors-swallowed-on-threads](errors-swallowed-on-threads.md): A node that ran out of memory went on without a word.
- [expired-certificate-clears-its-alarm](expired-certificate-clears-its-alarm.md): The `certificate` alarm went away when the certificate expired.
- [expired-pass-works-in-later-session](expired-pass-works-in-later-session.md): An expired pass works again in every later session.
- [expired-ticket-401-after-site-reboot](expired-ticket-401-after-site-reboot.md): An agent without its table told web players that their sessions were gone.
- [expired-ticket-leaves-at-a-restarted-agent](expired-ticket-leaves-at-a-restarted-agent.md): An expired ticket ended a later session at a restarted agent.
- [expiry-dated-by-a-doubtful-clock](expiry-dated-by-a-doubtful-clock.md): An expiry was dated by a clock in doubt.
- [export-to-full-disk-succeeds](export-to-full-disk-succeeds.md): Commands exited with 0 when their output could not be written.
- [failed-sync-read-as-saved](failed-sync-read-as-saved.md): Bytes whose sync had failed were read back as saved.
- [failed-trials-never-back-off](failed-trials-never-back-off.md): A seldom reporter's failed trials never back off.
- [failing-disk-stops-the-forwarder](failing-disk-stops-the-forwarder.md): A forwarder did not start on a failing or read-only disk.
- [fallback-lost](fallback-lost.md): A fallback that viewers have heard can be lost.
- [fallback-reuses-a-lost-number](fallback-reuses-a-lost-number.md): A fallback reused the number of a lost one.
- [fallback-takes-a-lost-installs-number](fallback-takes-a-lost-installs-number.md): A fallback took the number of an install that a lost disk had delivered.
- [fast-clock-dates-a-ticket](fast-clock-dates-a-ticket.md): A ticket dated by a fast clock outranked later ones.
- [fast-clock-deletes-rules](fast-clock-deletes-rules.md): One fast clock deleted running rules and disabled tiers.
- [fast-clock-prolongs-expiries](fast-clock-prolongs-expiries.md): One fast clock prolonged tickets, cuts and disabled tiers.
- [fast-controller-expires-a-sites-tickets](fast-controller-expires-a-sites-tickets.md): An agent that heard only a fast controller refused valid tickets.
- [fenced-standbys-ledger-adopted](fenced-standbys-ledger-adopted.md): After a restore, an older ledger could be adopted for good.
- [findings-of-fresh-seeds](findings-of-fresh-seeds.md): Rare findings of the simulation that were traced and left.
- [findings-of-the-lines-mix](findings-of-the-lines-mix.md): What fresh seeds of the lines mix found.
- [finished-removal-cannot-be-repeated](finished-removal-cannot-be-repeated.md): A finished `cluster remove` or `cluster replace` fails when it is repeated.
- [firewall-reload-parks-viewers](firewall-reload-parks-viewers.md): Reloading a saved firewall parked viewers.
- [first-move-after-a-restart-is-abrupt](first-move-after-a-restart-is-abrupt.md): The first move after a forwarder's restart does not wait for a key frame.
- [first-slate-has-other-codecs](first-slate-has-other-codecs.md): A refused box stayed on the slate after its admission.
- [first-swap-guesses-the-skew](first-swap-guesses-the-skew.md): A site's first swap misses a tier that comes very early.
- [flapping-alarm-hides-its-cut](flapping-alarm-hides-its-cut.md): A flapping alarm pushed a cut out of its own story.
- [flapping-cut-off-site-alerts-nobody](flapping-cut-off-site-alerts-nobody.md): A cut-off site whose reading flapped alerted nobody.
- [flaps-pass-for-fast-leave](flaps-pass-for-fast-leave.md): Flaps of the uplink made a slow switch pass for fast leave.
- [fleet-test-counts-a-broken-machines-retries](fleet-test-counts-a-broken-machines-retries.md): The fleet's test counted a broken machine's own retries.
- [flipped-bit-changes-history](flipped-bit-changes-history.md): A flipped bit silently changed the history's answers.
- [flipped-bit-ends-controller](flipped-bit-ends-controller.md): A flipped bit in a history file ended the controller.
- [flood-locks-out-api-callers](flood-locks-out-api-callers.md): A flood from many addresses locked callers out of the API.
- [flushed-rules-let-a-query-out](flushed-rules-let-a-query-out.md): A query could leave while the firewall was reloaded.
- [follow-ends-at-an-outage](follow-ends-at-an-outage.md): `events --follow` ended at the first call that failed.
- [forgotten-source-takes-late-cut](forgotten-source-takes-late-cut.md): A late cut took effect once 64 other sources had come and gone.
- [forwarder-misses-wrong-checksums](forwarder-misses-wrong-checksums.md): The forwarder took damaged RTP for whole.
- [forwarder-restart-costs-the-owner-its-sites](forwarder-restart-costs-the-owner-its-sites.md): On a thin link, a forwarder's restart cost a healthy owner some of its sites.
- [founder-starts-without-its-peer](founder-starts-without-its-peer.md): A grown cluster's founder started without `--peer`.
- [founders-old-disk-splits-cluster](founders-old-disk-splits-cluster.md): A founder's old disk made a second cluster.
- [founding-file-is-refused-by-the-last-release](founding-file-is-refused-by-the-last-release.md): The last release refused a new key folder.
- [full-line-overfills-at-takeover](full-line-overfills-at-takeover.md): Joins that reached a new owner before its opening passed a line's limit.
- [full-site-calls-new-joins-too-old](full-site-calls-new-joins-too-old.md): A full site called new joins `TOO_OLD`.
- [full-site-keeps-reading](full-site-keeps-reading.md): At a full site, a link reading could not be withdrawn.
- [full-site-never-tries-a-dearer-tier](full-site-never-tries-a-dearer-tier.md): A full site never found that a lowest tier was dead.
- [full-site-stays-on-a-dead-tier](full-site-stays-on-a-dead-tier.md): A full site left its viewers on a dead tier for a minute.
- [giving-way-starts-a-hold-down](giving-way-starts-a-hold-down.md): Giving way to a mate started a hold-down.
- [gone-stops-a-serving-controller](gone-stops-a-serving-controller.md): `gone` put out controllers that were serving.
- [grant-loses-its-token](grant-loses-its-token.md): `access grant --profile` made a token and then lost it.
- [granted-token-needs-the-directory](granted-token-needs-the-directory.md): A granted token cannot cut while the directory has no quorum.
- [grouped-number-read-as-fraction](grouped-number-read-as-fraction.md): `25.000` in a viewer table was read as 25 kbit/s.
- [half-emoji-kills-every-controller](half-emoji-kills-every-controller.md): Half an emoji stopped every controller for good.
- [handoff-keeps-an-old-priority](handoff-keeps-an-old-priority.md): A handoff kept its viewer's old priority.
- [handoffs-overfill-a-port](handoffs-overfill-a-port.md): Handoffs ignored a port's rate.
- [heard-viewer-expires-after-restart](heard-viewer-expires-after-restart.md): A viewer loses its session 45 s after the agent heard it.
- [heard-viewer-expires-beside-standby](heard-viewer-expires-beside-standby.md): A takeover ended a session 85 s after the owner had answered its player.
- [history-keeps-a-full-disk](history-keeps-a-full-disk.md): On a full disk, the history never gave way to the log.
- [history-lacks-a-standbys-cut](history-lacks-a-standbys-cut.md): A standby's cut that ended before the takeover was in no history.
- [history-lacks-a-standbys-refusals](history-lacks-a-standbys-refusals.md): The history lacked a standby's own refusals.
- [history-misses-a-file-without-a-gap](history-misses-a-file-without-a-gap.md): The history misses a file, and shows no gap.
- [hls-example-leaves-its-tier](hls-example-leaves-its-tier.md): The hls example left its tier after one failed segment.
- [hls-example-measures-the-pace](hls-example-measures-the-pace.md): The hls example took a low-latency stream's pace for its link.
- [hls-page-is-not-lowered](hls-page-is-not-lowered.md): The hls example measured only finished segments, and so stayed frozen on a link that had fallen far.
- [hls-page-loses-site-after-takeover](hls-page-loses-site-after-takeover.md): The hls example lost its site at the first change after a takeover.
- [hls-waits-at-a-hung-relay](hls-waits-at-a-hung-relay.md): An HLS player waited for ever at a relay that hung.
- [hls-zap-before-a-takeover](hls-zap-before-a-takeover.md): An HLS player that changed channel just before a takeover got 409 for good.
- [hold-down-ends-early-after-a-pause](hold-down-ends-early-after-a-pause.md): After a record had expired, hold-downs ended over a second early.
- [holds-stand-still](holds-stand-still.md): Room was kept for over 10 s after an agent's clock stood still.
- [hung-disk-stops-moving-shard](hung-disk-stops-moving-shard.md): A leader with a hung disk stops its shards.
- [hung-forwarder-disk-looks-healthy](hung-forwarder-disk-looks-healthy.md): A forwarder with a hung disk freezes its sites unseen.
- [hung-relay-survives-a-forwarders-restart](hung-relay-survives-a-forwarders-restart.md): A hung relay was not ended if the forwarder restarted just then.
- [inherited-reports-lower-a-mate](inherited-reports-lower-a-mate.md): A takeover just after a screen gave way lowered its mate.
- [init-awaits-no-site](init-awaits-no-site.md): `init` in place of a restore awaits no site.
- [init-drops-standing-orders](init-drops-standing-orders.md): `init` in place of a restore dropped disabled tiers and channels' rules.
- [inferred-reading-outlasts-a-pause](inferred-reading-outlasts-a-pause.md): A site cut to an inferred reading that was 8 s old.
- [interrupted-add-cannot-be-repeated](interrupted-add-cannot-be-repeated.md): A repeated `cluster add` handed out half a key folder.
- [interrupted-renewal-wedges-keys](interrupted-renewal-wedges-keys.md): An interrupted renewal left a folder that no command could mend.
- [invented-addresses-at-a-bridge](invented-addresses-at-a-bridge.md): Invented addresses at a site that steers video.
- [invented-marks-revoke-restored-tokens](invented-marks-revoke-restored-tokens.md): One site could have a restored cluster revoke its tokens.
- [java-update-stops-restarts](java-update-stops-restarts.md): After an update of Java, `up` could restart no node.
- [jitter-never-raises](jitter-never-raises.md): Readings that wobbled kept a recovered site low, and later rises put off earlier ones.
- [join-after-a-pause-ignores-report](join-after-a-pause-ignores-report.md): A join after a minute's pause ignored its own report.
- [join-beside-a-join-overfills-a-line](join-beside-a-join-overfills-a-line.md): A join beside a mate's join overfilled their line.
- [join-beside-a-raise-overfills-a-line](join-beside-a-raise-overfills-a-line.md): A join and a neighbour's raise together overfilled their line.
- [join-commits-an-invalid-network](join-commits-an-invalid-network.md): A join commits a network that no operator could apply.
- [join-rides-a-raise-that-is-not-made](join-rides-a-raise-that-is-not-made.md): A join rode a mate's raise that was never made.
- [just-admitted-viewer-is-missed](just-admitted-viewer-is-missed.md): `why` and previews missed a viewer that had just been admitted.
- [labs-box-begins-on-another-codec](labs-box-begins-on-another-codec.md): The lab's box showed nothing after a slow start.
- [lagging-controller-doubts-a-site-for-good](lagging-controller-doubts-a-site-for-good.md): A controller that lagged over a change of keys refuses healthy sites for good.
- [lapsed-socket-hears-later-sessions](lapsed-socket-hears-later-sessions.md): A socket whose ticket has ended is told all that its viewer watches.
- [large-agent-meets-its-own-port](large-agent-meets-its-own-port.md): A large agent cannot start if its JVM's options open a port.
- [large-agent-on-the-default-heap](large-agent-on-the-default-heap.md): An agent with many sites and the default heap stalls.
- [large-backup-cannot-be-restored](large-backup-cannot-be-restored.md): A large backup could not be restored.
- [large-lane-unmeasured-after-takeover](large-lane-unmeasured-after-takeover.md): A large lane's viewers go unmeasured after a takeover.
- [large-ports-table-hangs-the-forwarder](large-ports-table-hangs-the-forwarder.md): An operator's whole export hung the forwarder while relays ran.
- [large-site-on-a-thin-link-never-opens](large-site-on-a-thin-link-never-opens.md): A large site on a thin link never opened.
- [late-call-takes-a-phones-stream](late-call-takes-a-phones-stream.md): A call that a phone had given up came late, and replaced its newer stream.
- [late-controller-blinds-the-plan](late-controller-blinds-the-plan.md): A controller that got later blinded the plan.
- [late-copy-through-a-restore](late-copy-through-a-restore.md): After a restore, a late copy of a numbered call undid a newer one.
- [late-disk-loses-history](late-disk-loses-history.md): A history disk that was mounted late lost files.
- [late-head-end-damages-pictures](late-head-end-damages-pictures.md): The lab's head-end damages pictures after a stall.
- [late-override-undoes-a-newer-one](late-override-undoes-a-newer-one.md): A late copy of the command's override undid a newer one.
- [late-refusals-shut-nobody-out](late-refusals-shut-nobody-out.md): The report left out viewers that a cut-off had shut out.
- [late-report-at-a-proxy-lowers-its-player](late-report-at-a-proxy-lowers-its-player.md): A report that had waited at a proxy lowered its player.
- [late-reporter-never-lowered](late-reporter-never-lowered.md): A viewer whose reports were 1.2 s late stopped being measured.
- [late-site-removes-a-watched-channel](late-site-removes-a-watched-channel.md): A late site's hand-back removes a confirmed, watched channel.
- [late-unnumbered-call-undoes-a-cut](late-unnumbered-call-undoes-a-cut.md): A late budget call without a sequence undid a confirmed cut.
- [late-web-call-undoes-a-newer-one](late-web-call-undoes-a-newer-one.md): A web call that TCP delivers late undoes a newer request.
- [late-web-report-raises](late-web-report-raises.md): An undated web report raised a viewer, however late it came.
- [later-restore-revokes-kept-token](later-restore-revokes-kept-token.md): A token that one restore kept was revoked by the next.
- [leader-dies-during-move](leader-dies-during-move.md): A shard that loses its leader while it is moved.
- [leave-waits-at-a-paused-agent](leave-waits-at-a-paused-agent.md): a relay's leave was carried out long after its box had come back.
- [leaver-rejoins-a-full-site](leaver-rejoins-a-full-site.md): A viewer that had just left could join a full site again.
- [left-above-its-link](left-above-its-link.md): A viewer stayed above its link though a lower tier had room.
- [lent-room-is-overfilled](lent-room-is-overfilled.md): A silent group that returns while its room is lent overfills the uplink.
- [list-calls-keep-a-closed-phone](list-calls-keep-a-closed-phone.md): Calls for the list kept a closed phone's session and its expired ticket alive.
- [listed-controller-stops-expiries](listed-controller-stops-expiries.md): Nothing expired between `cluster add` and the newcomer's start.
- [listener-throw-hangs-every-viewer](listener-throw-hangs-every-viewer.md): One throw in a Java listener hung every viewer.
- [locale-named-but-not-installed](locale-named-but-not-installed.md): Arguments were garbled under a locale that is not installed.
- [lone-owner-cannot-fall-back](lone-owner-cannot-fall-back.md): An owner that has lost its standby cannot fall back after its forwarder's restart.
- [lone-restored-controller-never-serves](lone-restored-controller-never-serves.md): A controller restored without all others waited for them.
- [lone-restored-founder-ignores-peers](lone-restored-founder-ignores-peers.md): A controller that was restored alone trusted an old disk, whatever its `--peer`.
- [long-bursts-look-drained](long-bursts-look-drained.md): A group with long bursts was learnt to have no gaps.
- [long-viewer-number-kills-the-forwarder](long-viewer-number-kills-the-forwarder.md): One row of the ports table killed the forwarder, and again at every start.
- [look-ups-hold-up-a-large-site](look-ups-hold-up-a-large-site.md): Looking viewers up held up a large site's channel changes.
- [look-ups-strand-and-stall-viewers](look-ups-strand-and-stall-viewers.md): A name server's fault stranded viewers, or stalled them.
- [loss-splits-a-group-on-a-full-line](loss-splits-a-group-on-a-full-line.md): A basic screen's loss split a group, and lowered its critical mate.
- [lost-answer-sends-change-twice](lost-answer-sends-change-twice.md): A command sent a change twice, and reported the second copy's refusal.
- [lost-clock-passes-for-the-owners](lost-clock-passes-for-the-owners.md): After a restore, a lost owner's clock could pass for the new owner's.
- [lost-disk-drops-stopped-monitors-reading](lost-disk-drops-stopped-monitors-reading.md): An empty forwarder disk ended a stopped monitor's reading.
- [lost-fallback-number-reused](lost-fallback-number-reused.md): A record reused the number of a lost fallback.
- [lost-items-are-left-out-in-silence](lost-items-are-left-out-in-silence.md): Lost channels and devices are left out without a word.
- [lost-refusals-show-no-gap](lost-refusals-show-no-gap.md): Refusals that a cut-off site could not keep showed no gap.
- [lowered-beside-an-open-group-after-an-outage](lowered-beside-an-open-group-after-an-outage.md): One seed lowered a viewer that could have had a higher group.
- [lowered-for-an-equal](lowered-for-an-equal.md): A viewer was lowered to raise its equal.
- [lowered-share-commits-for-ever](lowered-share-commits-for-ever.md): A lowered share committed records for ever.
- [raised-late-behind-a-first-audience](raised-late-behind-a-first-audience.md): A starved lane gave a site a turn only every few seconds, and its raises then expired.
- [lowered-for-want-of-a-survey](lowered-for-want-of-a-survey.md): On starved machines, a viewer was lowered past an open group that its link carried.
- [m3u-entry-dropped-unnamed](m3u-entry-dropped-unnamed.md): An M3U entry without an address was dropped unnamed.
- [machine-restart-forgets-phones](machine-restart-forgets-phones.md): A restart of the site's machine forgot its phones.
- [many-shards-lose-quorum-to-reads](many-shards-lose-quorum-to-reads.md): With many shards, reads raised a false `no_quorum`.
- [mate-ends-patience-with-an-outage](mate-ends-patience-with-an-outage.md): A basic mate made a critical screen follow a short outage.
- [mean-stands-in-for-budget](mean-stands-in-for-budget.md): A minute's mean stood in for the budget.
- [mend-guesses-after-a-lost-table](mend-guesses-after-a-lost-table.md): A mend guesses what a lost table held.
- [mend-takes-back-a-last-raise](mend-takes-back-a-last-raise.md): A mend takes back a raise of the forwarder's last 100 ms.
- [missing-notes-free-standing-groups-room](missing-notes-free-standing-groups-room.md): Without notes, a restarted forwarder joined a cut's tier on top of the old one.
- [monitor-counts-the-upload-shaper](monitor-counts-the-upload-shaper.md): A site that uploaded more than it watched had the wrong shaper counted.
- [monitor-exempt-tv-counted-as-shaped](monitor-exempt-tv-counted-as-shaped.md): TV that bypassed the ingress shaper was held to its rate.
- [monitor-ignores-shaper-of-a-router-port](monitor-ignores-shaper-of-a-router-port.md): The monitor ignores the outgoing shaper of any router port of a bridge.
- [monitor-mirrored-tv-counted-as-shaped](monitor-mirrored-tv-counted-as-shaped.md): Mirrored TV was counted as shaped, and a dead redirect as no limit.
- [monitor-misses-shapers](monitor-misses-shapers.md): The monitor missed three kinds of shaper.
- [monitor-two-overwrite-each-other](monitor-two-overwrite-each-other.md): With two monitors at a site, the last to speak counted.
- [monitors-name-read-as-no-link](monitors-name-read-as-no-link.md): A monitor's name without a reading counted as a link of 0.
- [mounted-cursor-repeats-events](mounted-cursor-repeats-events.md): With a mounted cursor file, every run printed the same events.
- [move-back-loses-a-second-monitors-reading](move-back-loses-a-second-monitors-reading.md): A site that was moved back lost a second monitor's reading.
- [move-back-revives-old-reading](move-back-revives-old-reading.md): A site that was moved back to its former forwarder got that forwarder's old reading.
- [move-for-a-line-dies-with-its-owner](move-for-a-line-dies-with-its-owner.md): A stored move down for a viewer's line dies with its owner.
- [move-in-flight-passes-for-an-old-disk](move-in-flight-passes-for-an-old-disk.md): A cut-off site took a good disk for an old one if a move was under way.
- [move-to-another-forwarder-never-settles](move-to-another-forwarder-never-settles.md): Agents with two forwarders took a site from each other for ever.
- [moved-port-takes-a-group](moved-port-takes-a-group.md): A port that was moved from another bridge took a group, or made the bridge flood.
- [moved-site-forgets-hold-downs](moved-site-forgets-hold-downs.md): Moving a large site lost its hold-downs.
- [moved-site-loses-its-keys](moved-site-loses-its-keys.md): A site that moves to another forwarder loses the keys that only it had.
- [name-of-two-agents-strands-viewers](name-of-two-agents-strands-viewers.md): A look-up took viewers away from a healthy owner.
- [narrow-link-starves-a-cmcd-player](narrow-link-starves-a-cmcd-player.md): A CMCD player on a link a little too narrow was lowered only once it starved.
- [nat-hides-the-new-owner](nat-hides-the-new-owner.md): A viewer behind a NAT does not hear a new owner.
- [new-agent-forgets-relayed-copies](new-agent-forgets-relayed-copies.md): a new agent counted relayed screens on one channel once, and overfilled their port.
- [new-agent-prolongs-a-claim](new-agent-prolongs-a-claim.md): A change of agent prolongs a silent viewer's claim.
- [new-key-ticket-is-not-genuine](new-key-ticket-is-not-genuine.md): A cut-off agent called a ticket under a new key not genuine.
- [new-keys-ticket-is-called-forged](new-keys-ticket-is-called-forged.md): The relay called a ticket forged whose key its site had not heard of.
- [new-number-is-never-told](new-number-is-never-told.md): A viewer is not told its new number after a takeover.
- [new-port-is-unguarded](new-port-is-unguarded.md): A new port is unguarded until the next survey.
- [new-viewer-unknown-to-the-standby](new-viewer-unknown-to-the-standby.md): A viewer that had just joined heard of a standby's cut a second late.
- [nine-controllers-trial-starved-its-sites](nine-controllers-trial-starved-its-sites.md): The trial of nine controllers starved its own sites.
- [no-cut-after-a-forwarders-restart](no-cut-after-a-forwarders-restart.md): A site with two running agents could not cut after its forwarder's restart.
- [nobody-stands-in](nobody-stands-in.md): Nobody stood in when the forwarder died just before the owner.
- [notes-forget-a-lender-and-a-flush](notes-forget-a-lender-and-a-flush.md): The bridge's notes dropped a group that had lent its room, and were lost in a flush.
- [null-passes-for-a-port](null-passes-for-a-port.md): An export's `NULL` passed for a port.
- [odd-address-kills-every-controller](odd-address-kills-every-controller.md): An odd address stopped the controllers for good.
- [offloaded-bridge-goes-unnoticed](offloaded-bridge-goes-unnoticed.md): An offloaded bridge was not detected.
- [old-agent-counts-as-the-report](old-agent-counts-as-the-report.md): A moved site's old agent counted as the site's report.
- [old-agent-keeps-a-restored-site-shut](old-agent-keeps-a-restored-site-shut.md): A moved site's old agent kept the new one from opening it after a restore.
- [old-disk-calls-a-ticket-bad](old-disk-calls-a-ticket-bad.md): A site that restarted on an old disk called a good ticket bad.
- [old-disk-drops-stopped-monitors-reading](old-disk-drops-stopped-monitors-reading.md): An old forwarder disk ended a stopped monitor's reading.
- [old-disk-ended-reading](old-disk-ended-reading.md): An old forwarder disk brought back an ended link reading.
- [old-disk-forgets-retired-key](old-disk-forgets-retired-key.md): An old forwarder's disk shuts out a viewer under a retired key, which then misses its move; an empty disk does not.
- [old-disk-never-catches-up](old-disk-never-catches-up.md): An old disk whose peers had been replaced never caught up.
- [old-disk-revives-old-ticket-priority](old-disk-revives-old-ticket-priority.md): An old forwarder's disk gives a viewer the priority of a ticket that it has given up, and a critical viewer is parked for a standard one.
- [old-disk-revives-replaced-monitor](old-disk-revives-replaced-monitor.md): An old disk brought back a replaced monitor's reading.
- [old-disk-revokes-new-token](old-disk-revokes-new-token.md): A token that was granted on an old disk was revoked when a site returned.
- [old-forwarder-disk-overspends](old-forwarder-disk-overspends.md): A forwarder with an old disk delivers above a budget that is in force.
- [old-reports-raise-a-lossy-viewer](old-reports-raise-a-lossy-viewer.md): Neighbours' old reports raise a lossy viewer.
- [old-rotation-voids-hand-back](old-rotation-voids-hand-back.md): Sites were not believed if 0.4.0 had retired the backup's ticket key.
- [old-rules-darken-a-moved-line](old-rules-darken-a-moved-line.md): A stopped forwarder's rules darkened a line that had moved to another bridge.
- [old-tune-decides-the-tier](old-tune-decides-the-tier.md): A tune that was 12 s old decided the tier.
- [older-boxes-lose-their-streams](older-boxes-lose-their-streams.md): Older IGMP hosts lost their streams.
- [older-ticket-takes-the-port-away](older-ticket-takes-the-port-away.md): A call under an older ticket takes the viewer off its line.
- [one-datagram-expires-an-audience](one-datagram-expires-an-audience.md): One datagram in an outage made a whole audience expire.
- [one-fast-controller-expires-tickets](one-fast-controller-expires-tickets.md): One fast controller had valid tickets refused everywhere.
- [one-homes-overflow-lowers-another](one-homes-overflow-lowers-another.md): One home's overflow lowered a silent screen of another home.
- [one-list-numbers-channels-two-ways](one-list-numbers-channels-two-ways.md): Boxes got the wrong programme, as one list was numbered in two ways.
- [one-lossy-second-ties-two-homes](one-lossy-second-ties-two-homes.md): One lossy second tied two homes together for good.
- [driver-was-half-an-igmp-host](driver-was-half-an-igmp-host.md): With Open vSwitch, one lost leave overfilled a cut uplink unseen, and VLANs went dark.
- [one-lost-leave-keeps-a-group](one-lost-leave-keeps-a-group.md): One lost leave kept a cut group on the uplink for over 6 s.
- [one-lost-report-behind-a-slow-path](one-lost-report-behind-a-slow-path.md): Behind a slow path, one lost report got a viewer lowered.
- [one-upgraded-controller-stops-the-others](one-upgraded-controller-stops-the-others.md): One upgraded controller stopped the other two.
- [open-gop-h264-splice](open-gop-h264-splice.md): A move between open-GOP H.264 tiers showed wrong pictures.
- [open-quote-drops-table-rows](open-quote-drops-table-rows.md): An open quotation mark dropped the rest of a table.
- [screens-lowered-on-too-few-reports](screens-lowered-on-too-few-reports.md): A busy or new agent lowered screens in homes for want of their reports.
- [unconfirmed-move-starts-no-hold-down](unconfirmed-move-starts-no-hold-down.md): A move whose confirmation was lost started no hold-down.
- [opening-carries-out-what-nobody-was-told](opening-carries-out-what-nobody-was-told.md): An opening carried out what nobody had been told.
- [opening-misses-web-players](opening-misses-web-players.md): An opening took web players that kept calling for silent.
- [operators-cut-is-slow](operators-cut-is-slow.md): An operator's cut takes over a second while a controller fails.
- [outdated-copy-delivers-a-refused-join](outdated-copy-delivers-a-refused-join.md): An old copy of the table brought a refused join back.
- [overdue-handoff-is-armed-again](overdue-handoff-is-armed-again.md): A line got its old group 5 s into a handoff.
- [overload-refuses-critical-for-basic](overload-refuses-critical-for-basic.md): Under overload, critical joins were refused while basic viewers were served.
- [override-asked-for-ever](override-asked-for-ever.md): An override on a removed channel was asked for every 2 s.
- [overtaken-request-is-repeated-for-ever](overtaken-request-is-repeated-for-ever.md): A client waits for ever for a request that another player has overtaken.
- [overtaken-rtp-counts-as-lost](overtaken-rtp-counts-as-lost.md): An RTP datagram that was overtaken counted as lost.
- [own-loss-under-the-peak-strands-viewers](own-loss-under-the-peak-strands-viewers.md): Own loss just above a shared one strands viewers on the lowest tier.
- [own-overflow-under-the-peak-is-never-lowered](own-overflow-under-the-peak-is-never-lowered.md): An overflow that a quarter of the viewers have is never lowered.
- [owner-cut-from-viewers-drops-them](owner-cut-from-viewers-drops-them.md): An owner that its viewers could not reach dropped them all.
- [owner-with-a-cut-under-way-refills-nothing](owner-with-a-cut-under-way-refills-nothing.md): A cut-off site stayed dark behind a forwarder's old disk.
- [paced-screen-is-lowered-out-of-turn](paced-screen-is-lowered-out-of-turn.md): When a mixed line shrank, the paced critical screen was lowered first.
- [paced-viewers-climb-into-an-overflow](paced-viewers-climb-into-an-overflow.md): Paced viewers are tried ever higher into an overflow.
- [paced-viewers-still-climb](paced-viewers-still-climb.md): Paced viewers still climb after a quiet second or a restart.
- [page-loses-site-at-renewal](page-loses-site-at-renewal.md): The example pages went back to the dead agent when a ticket was renewed after a takeover.
- [parked-beside-a-recovered-link](parked-beside-a-recovered-link.md): Viewers were parked though one whose link had recovered could share their group.
- [parked-for-a-weak-link](parked-for-a-weak-link.md): One viewer's weak link parked others.
- [parked-to-resume-an-equal](parked-to-resume-an-equal.md): A viewer was parked to resume its equal on another channel.
- [pass-in-a-log-sends-false-reports](pass-in-a-log-sends-false-reports.md): Whoever found a pass in a log could send false reports.
- [past-viewer-at-the-wrong-site](past-viewer-at-the-wrong-site.md): `why --at` said that a watching viewer was not admitted.
- [past-viewer-has-the-former-cause](past-viewer-has-the-former-cause.md): `why --at` gave the former cause.
- [pause-ends-cut-early](pause-ends-cut-early.md): After a pause, a timed cut ended early.
- [paused-agent-never-falls-back](paused-agent-never-falls-back.md): An agent took its own pause for a slow disk, for good.
- [paused-forwarder-keeps-handoff](paused-forwarder-keeps-handoff.md): A handoff outlasted its 2 s while the forwarder was paused or dead.
- [paused-leader-loses-end-of-minute](paused-leader-loses-end-of-minute.md): A paused leader took the end of a minute out of the report.
- [paused-owner-jumps-the-line](paused-owner-jumps-the-line.md): A replaced owner went to the head of the standbys' line.
- [paused-relay-drops-watching-boxes](paused-relay-drops-watching-boxes.md): A relay took its own pause for the silence of its boxes and phones.
- [pending-budget-hides-budget-in-force](pending-budget-hides-budget-in-force.md): A pending budget hid the one in force from a stale standby.
- [phone-opens-a-group-beside-its-mates](phone-opens-a-group-beside-its-mates.md): A basic phone on a critical TV's channel lowered that TV for good.
- [phone-takes-channel-back-from-other-player](phone-takes-channel-back-from-other-player.md): A phone that had been refused a channel undid another player's admission to it.
- [phones-leave-is-refused](phones-leave-is-refused.md): After a relay's takeover, a phone's leave was refused.
- [plan-switches-codecs](plan-switches-codecs.md): `tiercast plan` let every device switch codec.
- [planned-before-reading-its-reports](planned-before-reading-its-reports.md): A lane planned before it had read its reports.
- [planned-cut-is-no-cut](planned-cut-is-no-cut.md): Planned work that is previewed during a passing cut is called no cut.
- [planned-share-of-an-old-uplink](planned-share-of-an-old-uplink.md): Planned work at 100% parked viewers once the uplink had been enlarged.
- [planner-not-fixed](planner-not-fixed.md): Known faults of the planner that were weighed and left.
- [ports-ignore-a-streams-real-rate](ports-ignore-a-streams-real-rate.md): A stream above its rate counted at the declared rate on lines and ports.
- [preview-starts-from-todays-cut](preview-starts-from-todays-cut.md): A preview said that a planned cut harms nobody.
- [previews-ignore-reserves](previews-ignore-reserves.md): A preview that moved nobody ignored reserves.
- [priority-change-ends-loss-hold](priority-change-ends-loss-hold.md): A change of priority ended the hold-down for loss.
- [priority-flood-empties-audit](priority-flood-empties-audit.md): One token could push all other priority changes out of the audit trail.
- [proxy-keeps-aborted-waits](proxy-keeps-aborted-waits.md): The proxy kept a wait open that its player had given up.
- [put-off-raise-loses-its-claim](put-off-raise-loses-its-claim.md): A screen whose raise was put off lost its claim.
- [python-example-dies-offline](python-example-dies-offline.md): The Python example died when its box had no address.
- [python-example-looks-up-too-late](python-example-looks-up-too-late.md): The Python example looked a silent agent up only every 20 s.
- [python-example-misses-takeover-on-ipv6](python-example-misses-takeover-on-ipv6.md): Over IPv6, the Python example does not follow a takeover.
- [python-example-stalls-without-name-server](python-example-stalls-without-name-server.md): The Python example stood still while the name server was silent.
- [raced-copy](raced-copy.md): A raced copy of a datagram drew a viewer's assignments away.
- [radio-with-a-still-is-silenced](radio-with-a-still-is-silenced.md): Radio with a still picture was silent half of the time.
- [raised-inside-a-first-hold](raised-inside-a-first-hold.md): Viewers were raised inside a first hold.
- [raised-share-misses-standing-reading](raised-share-misses-standing-reading.md): A raised share missed a standing reading after a restart.
- [rate-switches-off-the-reports](rate-switches-off-the-reports.md): A rate on a home's own port switched off the sharing by reports.
- [rated-ports-collapse-one-site](rated-ports-collapse-one-site.md): With rated ports, three seconds of a burst collapsed a lone site.
- [reading-keeps-old-tv-share](reading-keeps-old-tv-share.md): A standing link reading kept the old `tv_share`.
- [reboot-loses-a-later-key](reboot-loses-a-later-key.md): After a restore, a reboot with the agent first lost the later ticket key.
- [recover-forks-ledger](recover-forks-ledger.md): A recovery forked a site's ledger.
- [recover-loses-settings](recover-loses-settings.md): A recovery lost settings that the sites knew.
- [recover-parks-viewers](recover-parks-viewers.md): A recovery parked the viewers of a newer channel.
- [recovery-forgets-its-generation](recovery-forgets-its-generation.md): A recovery's generation was lost if every controller died.
- [recovery-repeats-old-events](recovery-repeats-old-events.md): After `cluster recover`, the history repeated old events.
- [redirect-makes-an-old-report-fresh](redirect-makes-an-old-report-fresh.md): A redirect made an old undated report fresh.
- [redirected-reports-are-too-old](redirected-reports-are-too-old.md): After a takeover, a web player with a fixed URL was never measured.
- [redundancy-alert-blames-healthy-controllers](redundancy-alert-blames-healthy-controllers.md): The redundancy alert named the healthy controllers too.
- [refill-brings-back-a-refused-join](refill-brings-back-a-refused-join.md): A refill can bring back a join that was refused.
- [refused-budget-takes-effect](refused-budget-takes-effect.md): A refused declaration took effect after a change of leader.
- [refused-channel-ends-phones-session](refused-channel-ends-phones-session.md): A phone that was refused a channel lost the one that it had.
- [refused-cut-returns-after-a-restart](refused-cut-returns-after-a-restart.md): A cut that the forwarder refused was delivered after its restart.
- [refused-join-blocks-a-site](refused-join-blocks-a-site.md): One join that a switch refused blocked its site.
- [refused-phone-takes-another-players-session](refused-phone-takes-another-players-session.md): A phone that was only ever refused retuned or ended another player's session.
- [refused-withdrawal-takes-effect](refused-withdrawal-takes-effect.md): A refused withdrawal took effect.
- [refused-zap-at-cut-off-site-ends-session](refused-zap-at-cut-off-site-ends-session.md): A relay's leave waited out a cut-off, and then ended a session that was playing again.
- [region-cut-misses-sites](region-cut-misses-sites.md): A region's cut missed sites whose region differed in punctuation.
- [rejoin-brings-back-a-cut-group](rejoin-brings-back-a-cut-group.md): `--rejoin` brought back a group that a cut had closed.
- [rejoin-skips-relayed-groups](rejoin-skips-relayed-groups.md): Boxes and phones go dark in a forwarder's long outage.
- [relay-before-agent-leaves-a-ghost](relay-before-agent-leaves-a-ghost.md): A relay that started long before its agent left a session that nobody used.
- [relay-blames-the-line-for-its-own-faults](relay-blames-the-line-for-its-own-faults.md): The relay took its machine's faults for the line's loss, and missed the real loss.
- [relay-does-not-follow-its-site](relay-does-not-follow-its-site.md): A relay lost its site after a takeover or a move.
- [relay-ends-a-session-on-the-same-channel](relay-ends-a-session-on-the-same-channel.md): The relay ended a session that another player had joined on the same channel.
- [relay-ends-another-players-session](relay-ends-another-players-session.md): The relay retuned and ended another player's session.
- [relay-forgets-a-streams-ticket](relay-forgets-a-streams-ticket.md): The relay forgot a stream's ticket once a newer one had been shown.
- [relay-goes-round-the-witness](relay-goes-round-the-witness.md): The lab lost sight of its box.
- [relay-queries-without-a-sender](relay-queries-without-a-sender.md): A snooping switch learnt no router port from the relay's queries.
- [relay-refuses-legal-http](relay-refuses-legal-http.md): The relay refused legal HTTP, and said 200 to any HEAD.
- [relay-slews-its-clock-too-far](relay-slews-its-clock-too-far.md): A relayed stream's clock left MPEG-TS's tolerance.
- [relayed-screens-count-once](relayed-screens-count-once.md): Boxes and phones on one channel counted once, and overfilled their line.
- [remade-token-inherits-sequence](remade-token-inherits-sequence.md): A token that was made again inherited its name's sequence.
- [removal-loses-the-last-minute](removal-loses-the-last-minute.md): Removing controllers lost the history's last minute.
- [removal-waits-for-an-unwritten-minute](removal-waits-for-an-unwritten-minute.md): `cluster remove` waited for a minute that was never written.
- [remove-leaves-two-controllers](remove-leaves-two-controllers.md): `cluster remove` could leave two controllers.
- [removed-controllers-number-given-again](removed-controllers-number-given-again.md): A removed controller's number was given again.
- [removed-device-wedges-fallen-site](removed-device-wedges-fallen-site.md): Removing a device wedged a site that had fallen back.
- [removed-site-is-awaited-for-good](removed-site-is-awaited-for-good.md): A site that was removed while unreported is awaited after every later restore.
- [removed-sites-overrides-take-room](removed-sites-overrides-take-room.md): The overrides of a removed site took room for good.
- [renamed-region-ends-its-rules](renamed-region-ends-its-rules.md): Renaming a region ended its rules.
- [renewal-by-pass-is-ignored](renewal-by-pass-is-ignored.md): A renewal that only its pass showed left the old ticket in charge.
- [renewal-fails-over-to-the-standby](renewal-fails-over-to-the-standby.md): Every renewal of a certificate made the standby take over.
- [renewal-in-a-cut-off-is-forgotten](renewal-in-a-cut-off-is-forgotten.md): A ticket renewed during a cut-off is forgotten with the owner, and its viewer is shut out for good.
- [renewal-opens-every-site-again](renewal-opens-every-site-again.md): Renewing an owner's certificate opened all its sites again.
- [renewal-raises-a-false-alarm](renewal-raises-a-false-alarm.md): A timely renewal raised the critical alarm `certificate`.
- [renewed-phone-loses-its-picture](renewed-phone-loses-its-picture.md): A phone that renewed its ticket lost its picture at its next move.
- [repeat-keeps-old-expiry](repeat-keeps-old-expiry.md): A cut with no end was confirmed, and expired all the same.
- [repeated-hour-is-read-as-the-first](repeated-hour-is-read-as-the-first.md): In the repeated hour, `why --at` looked an hour too early.
- [repeated-mends-choke-the-link](repeated-mends-choke-the-link.md): One cut at a large site filled its control link with copies of its table.
- [repeated-report-is-no-sign-of-life](repeated-report-is-no-sign-of-life.md): A web player that reported every second was expired.
- [replace-at-same-address-hangs](replace-at-same-address-hangs.md): `cluster replace` at the dead controller's own address never ended.
- [replaced-agent-calls-web-players-back](replaced-agent-calls-web-players-back.md): A replaced agent called web players back.
- [replaced-owner-vouches](replaced-owner-vouches.md): An owner that had been replaced vouched for a forwarder's old table.
- [replaced-owners-mend-is-judged](replaced-owners-mend-is-judged.md): The checker reports a lowering that no viewer was given.
- [replaced-site-stays-shut-after-a-second-restore](replaced-site-stays-shut-after-a-second-restore.md): A site with a replaced machine stays shut after a second restore.
- [replacing-controllers-loses-history](replacing-controllers-loses-history.md): Replacing controllers in turn lost the history.
- [report-blames-a-sound-link](report-blames-a-sound-link.md): The report blamed a cut of a link that had never changed.
- [report-pass-reads-the-channel](report-pass-reads-the-channel.md): A pass from a log reads the channel and lowers the picture.
- [report-takes-unreported-site-for-empty](report-takes-unreported-site-for-empty.md): After a restore, the report took an unreported site for empty and well.
- [request-erases-hold-down](request-erases-hold-down.md): A request that is installed with a move down erases its hold-down.
- [request-hears-nothing-in-a-burst](request-hears-nothing-in-a-burst.md): In a burst, requests heard nothing for seconds.
- [request-shields-a-basic-screen](request-shields-a-basic-screen.md): A basic screen that waited for an answer had its critical mate lowered.
- [a-switchs-port-passes-for-a-home](a-switchs-port-passes-for-a-home.md): A switch's port name passed for a home.
- [riders-and-floors-take-claimed-room](riders-and-floors-take-claimed-room.md): On a tree, a lower priority took room that a higher one waited for.
- [request-takes-regrouped-room](request-takes-regrouped-room.md): A request took room that regrouping freed.
- [request-that-fits-expires-an-audience](request-that-fits-expires-an-audience.md): A request that fitted ended an absent audience's sessions.
- [requests-in-one-record-overfill-a-port](requests-in-one-record-overfill-a-port.md): Requests in one record overfill a port.
- [restart-ends-a-slow-viewers-claim](restart-ends-a-slow-viewers-claim.md): A restart of the agent ends the claim of a viewer that reports seldom.
- [restart-forgets-relayed-groups](restart-forgets-relayed-groups.md): A restarted forwarder joined new groups while its boxes' old ones still arrived.
- [restart-gives-a-watching-boxs-row-away](restart-gives-a-watching-boxs-row-away.md): After a restart of the site's machine, a box that had changed channel took the row of one that still watched.
- [restart-reseats-a-box](restart-reseats-a-box.md): A restart put a box in another row, and at a cut-off site on the slate.
- [restarted-forwarder-ignores-its-uplink](restarted-forwarder-ignores-its-uplink.md): A restarted forwarder ignored its uplink for 10 s.
- [restarted-owner-drops-hold-downs](restarted-owner-drops-hold-downs.md): Hold-downs were lost when the owner and the forwarder restarted together.
- [restarted-switch-keeps-old-groups](restarted-switch-keeps-old-groups.md): A cut during a restart of the switch left the old groups on the uplink.
- [restless-link-is-never-fitted](restless-link-is-never-fitted.md): Under a restless link a site was never fitted, or never opened.
- [restless-reading-throttles-a-large-site](restless-reading-throttles-a-large-site.md): A restless reading held up the requests of a large site.
- [restless-site-refuses-for-an-unmet-claim](restless-site-refuses-for-an-unmet-claim.md): A restless site refused joins for a claim that it never met.
- [restore-after-agents-restart](restore-after-agents-restart.md): A restore lost newer channels and sites.
- [restore-after-init-ignores-the-sites](restore-after-init-ignores-the-sites.md): A restore after an `init` ignored what the sites held.
- [restore-after-key-rotation-parks-viewers](restore-after-key-rotation-parks-viewers.md): A restore refused the catalog after a rotation of ticket keys.
- [restore-drops-a-cut-made-after-going-back](restore-drops-a-cut-made-after-going-back.md): A restore drops a cut that was made after going back to 0.6.0.
- [restore-drops-an-old-cut](restore-drops-an-old-cut.md): A restore dropped a cut that was over a day old.
- [restore-drops-repeated-revocation](restore-drops-repeated-revocation.md): A revocation after a restore was dropped when the site returned.
- [restore-gives-a-moved-site-back](restore-gives-a-moved-site-back.md): A restore gave a moved site back to its old forwarder.
- [restore-loses-confirmed-withdrawal](restore-loses-confirmed-withdrawal.md): A restored cluster dropped a withdrawal that it had confirmed.
- [restore-plans-by-the-files-catalog](restore-plans-by-the-files-catalog.md): A restore without a backup planned for a moment by its file's catalog.
- [restore-reorders-two-tokens-readings](restore-reorders-two-tokens-readings.md): A restore brings back an older reading if two tokens have pushed for one source.
- [restore-replays-declarations](restore-replays-declarations.md): A restore ended a later reading, or revived a withdrawn one.
- [restore-revives-keys-and-viewers](restore-revives-keys-and-viewers.md): A restore brought back retired ticket keys and revoked viewers.
- [restore-revives-withdrawn-budget](restore-revives-withdrawn-budget.md): A restore brought back a cut that had been withdrawn.
- [restore-revives-withdrawn-reading](restore-revives-withdrawn-reading.md): A reading that was withdrawn after a restore came back.
- [restore-revives-withdrawn-tiers](restore-revives-withdrawn-tiers.md): A restore brought withdrawn tiers back.
- [restore-revoke-is-forgotten](restore-revoke-is-forgotten.md): A token that `restore --revoke` left out came back with the next restore.
- [restore-revokes-tokens-late](restore-revokes-tokens-late.md): After a quick restore, a revoked token worked for up to 30 s.
- [restore-shrinks-uplink-parks-viewers](restore-shrinks-uplink-parks-viewers.md): A restore put a site's old uplink back.
- [restore-stops-the-replacement](restore-stops-the-replacement.md): A restore stopped the machine that had replaced a stopped one.
- [restore-undoes-applied-uplink](restore-undoes-applied-uplink.md): A network that was applied after a restore was undone, or undid too much.
- [restore-undoes-change-made-during-upgrade](restore-undoes-change-made-during-upgrade.md): A restore undid an uplink that a controller of 0.4.0 had changed.
- [restore-voids-leave-to-park](restore-voids-leave-to-park.md): A restore voided a leave to park, and confused lost versions.
- [restore-without-an-unknown-controller](restore-without-an-unknown-controller.md): `restore --without` takes a number that the backup lacks.
- [restore-without-backup-locks-the-operator-out](restore-without-backup-locks-the-operator-out.md): A restore without a backup locks out an operator who has replaced the first token.
- [restored-cluster-forgets-revoked-certificate](restored-cluster-forgets-revoked-certificate.md): A restored cluster forgot a revoked certificate at its next restart.
- [restored-cluster-says-not-watching](restored-cluster-says-not-watching.md): A restored cluster called a watching viewer `not_watching`.
- [restored-cluster-takes-unheard-site-for-empty](restored-cluster-takes-unheard-site-for-empty.md): A restored cluster took a site that had not reported for an empty one.
- [restored-log-outcounts-the-table](restored-log-outcounts-the-table.md): A restored log that had counted past the table emptied its site.
- [restored-site-numbers-from-one-again](restored-site-numbers-from-one-again.md): After a restore without the site's table, running clients ignored their assignments.
- [retired-key-and-restart](retired-key-and-restart.md): A restart ended the sessions of members on a retired key.
- [retired-key-loses-a-declaration](retired-key-loses-a-declaration.md): Old disks lost a declaration that was sealed under a retired key.
- [retired-key-seals-a-hand-back](retired-key-seals-a-hand-back.md): After a restore, a retired key can seal a hand-back.
- [retired-key-shuts-out-a-renewed-player](retired-key-shuts-out-a-renewed-player.md): Retiring a key shuts out a player whose CMCD calls bear an earlier pass.
- [retired-key-viewer-is-lost](retired-key-viewer-is-lost.md): A viewer on a retired key could neither report nor leave.
- [retired-ticket-ends-a-renewed-session](retired-ticket-ends-a-renewed-session.md): A ticket under a retired key reads and ends its viewer's new session.
- [retired-ticket-gets-endless-slate](retired-ticket-gets-endless-slate.md): A ticket under a retired key got an endless slate.
- [retired-ticket-kept-its-priority](retired-ticket-kept-its-priority.md): A ticket under a retired key kept its priority.
- [retry-changes-reason](retry-changes-reason.md): A retry got another reason from the next agent.
- [returning-agent-plans-unmeasured](returning-agent-plans-unmeasured.md): An agent that regained its site planned before it had measured it.
- [returning-relay-ends-a-session](returning-relay-ends-a-session.md): A relay that came back retuned and then ended another player's session.
- [reused-config-version-kills-both-agents](reused-config-version-kills-both-agents.md): One site's bad state stopped both agents.
- [revoked-controller-collects-tokens](revoked-controller-collects-tokens.md): Commands sent their token to a revoked controller.
- [revoked-controller-goes-on-answering](revoked-controller-goes-on-answering.md): A revoked controller went on answering.
- [revoked-machine-keeps-its-monitor](revoked-machine-keeps-its-monitor.md): After a restore, a revoked machine's monitor works again.
- [revoked-owner-keeps-web-players](revoked-owner-keeps-web-players.md): A revoked owner kept its web players.
- [revoked-token-at-cut-off-controller](revoked-token-at-cut-off-controller.md): A revoked token still reads at a controller that has not heard of it.
- [revoked-token-finishes-held-call](revoked-token-finishes-held-call.md): A revoked token finished a call that it had held open.
- [revoked-token-gives-the-site-up](revoked-token-gives-the-site-up.md): A revoked token gives up the site that knows of its revocation.
- [revoked-token-takes-a-backup](revoked-token-takes-a-backup.md): A revoked token took the master keys from a cut-off or restored controller.
- [revoked-viewer-joins-after-not-watching](revoked-viewer-joins-after-not-watching.md): A revoked or stopped viewer is admitted after the operator has been told `not_watching` or `in_force`.
- [revoked-viewer-still-joins](revoked-viewer-still-joins.md): Overrides were confirmed before the site had them.
- [ride-outlasts-its-mate](ride-outlasts-its-mate.md): A ride outlasts its mate.
- [ride-takes-a-claims-room](ride-takes-a-claims-room.md): A lower priority rode into a group that a waiting viewer needed closed.
- [roll-back-skips-fallback](roll-back-skips-fallback.md): A roll-back to 0.3.0 skips a standing fallback.
- [rollback-is-not-what-was-shown](rollback-is-not-what-was-shown.md): A rollback gives something other than its preview.
- [rollback-loses-a-channels-orders](rollback-loses-a-channels-orders.md): A wrong apply and its rollback deleted a channel's rule and disabled tiers.
- [room-taken-from-a-lossy-viewer](room-taken-from-a-lossy-viewer.md): A lower priority took the room of a viewer that had been lowered for loss.
- [rounded-mtp-strands-a-paced-player](rounded-mtp-strands-a-paced-player.md): A rounded `mtp` kept a paced player on its lowest tier.
- [rtp-numbers-lost-with-the-notes](rtp-numbers-lost-with-the-notes.md): An RTP box froze when the relay's notes were lost.
- [rtp-numbers-start-again](rtp-numbers-start-again.md): An RTP receiver froze whenever its stream was opened again.
- [run-passes-though-nobody-is-raised](run-passes-though-nobody-is-raised.md): The checker passed a run in which half of the viewers were never raised.
- [safe-to-restart-on-old-news](safe-to-restart-on-old-news.md): The API called a restart safe on news that was 3 s old.
- [sampled-preview-parks-viewer](sampled-preview-parks-viewer.md): `config apply` parked viewers at sites that its preview had not looked at.
- [saved-reading-is-replaced-by-an-older](saved-reading-is-replaced-by-an-older.md): Orderly restarts replaced a saved reading by an older one.
- [saved-rules-darken-newer-ports](saved-rules-darken-newer-ports.md): Loading a saved ruleset darkened every port that was added since.
- [scrambled-channel-counts-as-watched](scrambled-channel-counts-as-watched.md): A box on the slate of a scrambled channel was at its goal.
- [screens-past-32-escape-their-line](screens-past-32-escape-their-line.md): Screens past the 32nd escaped their line.
- [seal-doubles-a-commit](seal-doubles-a-commit.md): A commit took an extra sync wherever a log file ended.
- [second-relay-cannot-find-the-agent](second-relay-cannot-find-the-agent.md): After an agent's takeover, the next relay never found the site.
- [second-restore-loses-an-override](second-restore-loses-an-override.md): A second restore lost an override that was in force.
- [second-restore-numbers-below-the-first](second-restore-numbers-below-the-first.md): A second restore numbered below the first, and its sites never opened.
- [second-restore-parks-viewers](second-restore-parks-viewers.md): An agent that started after a restore could not hand the channels back.
- [second-restore-undoes-revocation](second-restore-undoes-revocation.md): A backup of an unreported site undid later overrides there.
- [second-rise-skips-the-late-wave](second-rise-skips-the-late-wave.md): A second rise reached lower priorities without their extra wait.
- [second-upgrade-revives-reading](second-upgrade-revives-reading.md): An upgrade after a roll-back brought back a withdrawn reading.
- [second-upgrade-undoes-an-apply](second-upgrade-undoes-an-apply.md): A second upgrade takes a stale `catalog` file for lost history (open).
- [seldom-old-ticket-demotes-a-viewer](seldom-old-ticket-demotes-a-viewer.md): A second player that seldom shows an old ticket demotes the viewer.
- [seldom-reporter-makes-a-mate-flap](seldom-reporter-makes-a-mate-flap.md): A mate that reported every 6 s made a critical screen flap.
- [seldom-screen-flaps](seldom-screen-flaps.md): A screen that seldom reports flapped without end.
- [shaka-that-catches-up-is-lowered](shaka-that-catches-up-is-lowered.md): A healthy player that caught up with the live edge was lowered.
- [share-of-the-backups-uplink](share-of-the-backups-uplink.md): A cut to a share went by the backup's uplink.
- [shared-loss-blamed-on-viewers](shared-loss-blamed-on-viewers.md): Loss that every viewer shared was blamed on each one's line.
- [shared-loss-lowers-a-stream-below-its-peak](shared-loss-lowers-a-stream-below-its-peak.md): Shared loss drove a stream below its peak to the lowest tier.
- [shared-loss-lowers-seldom-reporters](shared-loss-lowers-seldom-reporters.md): Shared loss lowered viewers that seldom report.
- [shared-loss-strands-paced-viewers](shared-loss-strands-paced-viewers.md): Slight shared loss kept paced viewers low.
- [shared-loss-walks-a-surfer-down](shared-loss-walks-a-surfer-down.md): Shared loss walked a surfing viewer down to its lowest tier.
- [short-rule-ends-a-long-one](short-rule-ends-a-long-one.md): A short rule ended a long one.
- [shut-out-phone-is-never-forgotten](shut-out-phone-is-never-forgotten.md): A phone without a stream, whose ticket the agent no longer took, tried to leave for ever.
- [shut-out-phone-streams-on](shut-out-phone-streams-on.md): A phone whose ticket was shut out streamed on.
- [silent-screen-never-gives-way](silent-screen-never-gives-way.md): A silent screen was never lowered for its port.
- [simulated-operator-undoes-its-own-change](simulated-operator-undoes-its-own-change.md): The restore mix says that the catalog is lost, after its own operator has replaced it.
- [site-forges-declarations-after-a-restore](site-forges-declarations-after-a-restore.md): After a restore, a site could make up its declarations.
- [site-put-back-second-is-not-awaited](site-put-back-second-is-not-awaited.md): A site that a second change put back after a restore was not awaited.
- [sites-forget-old-revocations](sites-forget-old-revocations.md): A restore revives a token that was revoked over 500 revocations ago.
- [sleep-stops-the-wall-clock-too](sleep-stops-the-wall-clock-too.md): A sleep that stopped the wall clock too let old reports pass as fresh.
- [sleeper-never-finds-moved-agent](sleeper-never-finds-moved-agent.md): A viewer that slept while its only agent moved never found it.
- [slight-shared-loss-hides-a-narrow-line](slight-shared-loss-hides-a-narrow-line.md): Slight shared loss hid a narrow line.
- [slow-answer-in-a-takeover](slow-answer-in-a-takeover.md): An answer came after 5 s in the independent check's takeovers.
- [slow-clock-dates-a-ticket](slow-clock-dates-a-ticket.md): A controller that starts slow dates tickets too early.
- [slow-disk-delivers-a-late-move](slow-disk-delivers-a-late-move.md): A slow disk delivers a move after its deadline.
- [slow-disks-block-withdrawals](slow-disks-block-withdrawals.md): With slow disks, cuts worked but no withdrawal did.
- [slow-follower-probed](slow-follower-probed.md): A follower with slow syncs was probed, and so missed a sync.
- [slow-hls-phone-loses-its-session](slow-hls-phone-loses-its-session.md): An HLS phone whose link slowed was taken for gone in the middle of a segment.
- [slow-leader-fails-a-preview](slow-leader-fails-a-preview.md): A preview said that a healthy shard had no leader.
- [slow-leader-shows-as-no-quorum](slow-leader-shows-as-no-quorum.md): A slow leader showed as a lost quorum.
- [slow-round-trip-raises-nobody](slow-round-trip-raises-nobody.md): Behind a round trip of 1.2 s nobody was ever raised.
- [slow-uploads-hang-the-agent](slow-uploads-hang-the-agent.md): Unfinished uploads hung the agent.
- [small-finds-after-the-switch-over](small-finds-after-the-switch-over.md): Four small wrong answers after the switch-over.
- [small-step-back-is-missed](small-step-back-is-missed.md): An encoder's step back of under a second reached the player.
- [snmp-cut-waits-for-a-walk](snmp-cut-waits-for-a-walk.md): A cut that SNMP had shown waited for a walk of every name.
- [snmp-cut-waits-where-rows-are-sparse](snmp-cut-waits-where-rows-are-sparse.md): A cut that SNMP shows takes 9 s where the rows have gaps.
- [snmp-move-among-sparse-rows-is-a-cut](snmp-move-among-sparse-rows-is-a-cut.md): An uplink that moved among sparse SNMP rows counted as cut.
- [snmp-name-with-nul-or-accent](snmp-name-with-nul-or-accent.md): An `ifName` with a NUL or an accent was said not to exist.
- [snmp-sixteen-members-too-big](snmp-sixteen-members-too-big.md): Sixteen interfaces did not fit one answer.
- [socket-hears-of-expiry-that-never-was](socket-hears-of-expiry-that-never-was.md): A socket player that never watched heard that its session had expired.
- [socket-misses-expiry](socket-misses-expiry.md): A socket was never told that its session had expired.
- [sparse-reports-lose-room](sparse-reports-lose-room.md): A join took the room of a viewer whose reports were sparse.
- [splice-misplaces-raw-blocks](splice-misplaces-raw-blocks.md): A move into an open group misplaced CAVLC's raw blocks.
- [stale-leave-ends-a-playing-session](stale-leave-ends-a-playing-session.md): A relay's leave that no agent had answered ended a session that was playing again.
- [stale-reading-after-partition](stale-reading-after-partition.md): A link reading that was 13 s old parked viewers.
- [stale-standby-loses-link-reading](stale-standby-loses-link-reading.md): A standby's outdated link reading replaced the stored one.
- [stale-standby-overspends](stale-standby-overspends.md): A standby put a table from before a cut on an empty forwarder.
- [stale-standby-revives-withdrawn-reading](stale-standby-revives-withdrawn-reading.md): A stale standby handed back a withdrawn reading.
- [stall-in-the-first-leave-overfills](stall-in-the-first-leave-overfills.md): A stream that stalls during the first leave overfills the uplink.
- [stalled-lane-complains-too-soon](stalled-lane-complains-too-soon.md): A lane that had stalled could blame its controllers before it had read its sockets.
- [stalling-standby-leaves-an-unheard-owner](stalling-standby-leaves-an-unheard-owner.md): A standby whose links kept stalling never replaced an unheard owner.
- [stand-in-names-no-standby](stand-in-names-no-standby.md): A stand-in named no standby.
- [standby-doubts-a-vouched-table](standby-doubts-a-vouched-table.md): After a forwarder's restart, a quiet site's standby made no fallback.
- [standby-hides-its-own-fallback](standby-hides-its-own-fallback.md): A standby cut from a table that it hid from web players.
- [standby-leaves-the-cut-to-an-unheard-owner](standby-leaves-the-cut-to-an-unheard-owner.md): A standby left the cut to an owner that could not make it.
- [standby-lost-after-partition](standby-lost-after-partition.md): After a short partition, a healthy standby dropped off the roster for good.
- [standby-never-names-the-owner-to-a-browser](standby-never-names-the-owner-to-a-browser.md): A standby never named the owner to a web player.
- [standby-relay-waits-for-the-forwarder](standby-relay-waits-for-the-forwarder.md): No relay takes over while the forwarder is down.
- [starved-controllers](starved-controllers.md): Starved controllers are slow, and agents made that worse.
- [step-to-an-unplayable-tier](step-to-an-unplayable-tier.md): A viewer with sparse reports stayed below a tier that it cannot play.
- [stop-after-restore-misses-a-machine](stop-after-restore-misses-a-machine.md): `enrolment stop` after a restore misses a machine.
- [stop-leaves-unadopted-nodes](stop-leaves-unadopted-nodes.md): A stop soon after a restart left the nodes running.
- [stopped-directory-raises-no-alarm](stopped-directory-raises-no-alarm.md): A stopped directory raised no alarm.
- [stopped-viewer-watches-from-old-notes](stopped-viewer-watches-from-old-notes.md): A stopped viewer watched on from a relay's old notes.
- [stopped-viewers-join-is-refused-afterwards](stopped-viewers-join-is-refused-afterwards.md): A new agent refused a join that a stopped viewer had been admitted by.
- [stranded-viewer-expires](stranded-viewer-expires.md): Stranded viewers expired once the new owner had restarted.
- [stray-marks-between-a-rows-numbers](stray-marks-between-a-rows-numbers.md): Stray quotation marks between a row's numbers still swallowed it.
- [stream-repeats-an-alarm](stream-repeats-an-alarm.md): The stream can repeat or miss an alarm when another copy takes over.
- [strict-hls-players-fail](strict-hls-players-fail.md): Strict HLS players did not start, or stalled.
- [subscriber-tables-differ](subscriber-tables-differ.md): The tables of tickets and of ports read one export differently.
- [successor-carries-out-stored-records](successor-carries-out-stored-records.md): A join that was never delivered parked a viewer.
- [superseded-cut-falls-back](superseded-cut-falls-back.md): A site fell back for a cut that was answered `superseded`.
- [surfing-reversals](surfing-reversals.md): Surfing in a deep shortage reversed viewers too often.
- [swinging-link-keeps-viewers-low](swinging-link-keeps-viewers-low.md): A link that swung well above the load kept viewers low for ever.
- [switched-off-audience-keeps-its-room](switched-off-audience-keeps-its-room.md): An audience that was switched off keeps its room, and the next join is refused.
- [takeover-calls-old-address](takeover-calls-old-address.md): A new owner called a viewer at its old address.
- [takeover-crowns-the-old-ticket](takeover-crowns-the-old-ticket.md): A takeover or a lull made a viewer's old ticket win for good.
- [takeover-raises-one-more-viewer](takeover-raises-one-more-viewer.md): A takeover at a settled site seemed to raise one more viewer, by the test's fault.
- [takeover-undoes-renewal](takeover-undoes-renewal.md): A takeover undid a ticket's renewal.
- [takeover-wastes-the-wave](takeover-wastes-the-wave.md): A takeover wasted the wave of recovery.
- [third-waiting-box-gets-no-slate](third-waiting-box-gets-no-slate.md): The third box that waited for a row got no slate.
- [ticket-secret-in-the-clear](ticket-secret-in-the-clear.md): A ticket's secret travelled in the clear by default.
- [timely-readings-dropped-as-late](timely-readings-dropped-as-late.md): Timely readings were dropped as late.
- [told-raise-is-taken-back](told-raise-is-taken-back.md): A raise that its viewer had heard was lost with a disk.
- [trial-site-names-the-restored-cluster](trial-site-names-the-restored-cluster.md): A trial's leftover site named a cluster that was restored without a backup.
- [ts-av1-spliced-at-any-picture](ts-av1-spliced-at-any-picture.md): AV1 was spliced at any picture.
- [ts-listed-video-never-sent](ts-listed-video-never-sent.md): A listed picture that was not sent silenced the program.
- [ts-one-bad-dts-sticks](ts-one-bad-dts-sticks.md): One wrong DTS spoiled every later picture's.
- [ts-receiver-plays-strangers-datagrams](ts-receiver-plays-strangers-datagrams.md): A neighbour could put its own pictures into a viewer's channel.
- [ts-rtp-restart-taken-for-late](ts-rtp-restart-taken-for-late.md): After an RTP sender's restart, datagrams were dropped as late.
- [ts-sound-leaves-time-line-at-failover](ts-sound-leaves-time-line-at-failover.md): At a change of encoder, sound left the time line.
- [ts-wrapped-pes-length](ts-wrapped-pes-length.md): A PES length that had wrapped damaged every picture.
- [tune-after-a-pause-loses-its-report](tune-after-a-pause-loses-its-report.md): A tune after a pause loses the bandwidth that it carries.
- [tv-share-change-parks-unpreviewed](tv-share-change-parks-unpreviewed.md): `config apply` parked viewers after a preview that moved nobody.
- [twice-kept-token-outlives-its-revocation](twice-kept-token-outlives-its-revocation.md): A token that was kept twice outlived its revocation.
- [two-late-raises](two-late-raises.md): Two late raises whose fixes had lacked tests.
- [two-old-disks-lose-a-budget](two-old-disks-lose-a-budget.md): Two old disks lost decisions silently.
- [two-tickets-flap-a-neighbour](two-tickets-flap-a-neighbour.md): Two tickets made a neighbour's picture come and go.
- [two-untraced-runs-on-crowded-cores](two-untraced-runs-on-crowded-cores.md): Two runs on crowded cores left a dead tier late, or had the wrong groups.
- [unbuilt-site-stops-backups](unbuilt-site-stops-backups.md): After `init`, a site without an agent stopped programs' backups.
- [unchanged-budget-shown-as-pending](unchanged-budget-shown-as-pending.md): A call that changed no budget raised `budget_pending`.
- [uncommitted-cut-parks-viewers](uncommitted-cut-parks-viewers.md): With one link between controllers down, a cut moved viewers and was never committed.
- [unconfirmed-handoff-stops-the-picture](unconfirmed-handoff-stops-the-picture.md): A forwarder that stopped before confirming a handoff stopped the picture.
- [unconfirmed-move-down-is-undone](unconfirmed-move-down-is-undone.md): A move down for a link was undone while its confirmation was held up.
- [undated-report-raises-a-neighbour](undated-report-raises-a-neighbour.md): An undated report raised another screen of its line.
- [undated-web-reports-are-dropped-silently](undated-web-reports-are-dropped-silently.md): Undated web reports 4 s apart never counted.
- [undo-after-a-restore-does-not-undo](undo-after-a-restore-does-not-undo.md): After a restore, the printed undo does not undo.
- [undone-apply-still-rules](undone-apply-still-rules.md): An undone apply still overrules the sites (partly open).
- [uneven-shared-loss-lowers-seldom-reporters](uneven-shared-loss-lowers-seldom-reporters.md): Shared loss that varies lowers viewers that seldom report.
- [unheard-site-does-not-refuse](unheard-site-does-not-refuse.md): A site that hears its controllers, but is not heard, did not refuse.
- [unheard-site-has-no-stand-in](unheard-site-has-no-stand-in.md): Nobody stood in at a site that heard but was not heard.
- [unhosted-site-looks-ok](unhosted-site-looks-ok.md): A site that its forwarder no longer hosts showed as `ok`.
- [unmeasured-viewer-loses-a-group-that-fits](unmeasured-viewer-loses-a-group-that-fits.md): An unmeasured viewer loses a group that would have fitted.
- [unnumbered-withdrawal-misses-a-cut](unnumbered-withdrawal-misses-a-cut.md): A withdrawal without a sequence does not stop a cut that is on its way.
- [unplanned-requests-are-never-refused](unplanned-requests-are-never-refused.md): A request that waited seconds to be planned was not refused.
- [unplayable-for-max-groups](unplayable-for-max-groups.md): A playable channel was refused as `UNPLAYABLE`.
- [unread-cut-is-not-fitted](unread-cut-is-not-fitted.md): An uplink that shrank with no reading damaged every picture, unseen.
- [unreported-join-takes-a-mates-room](unreported-join-takes-a-mates-room.md): A join without a report took a critical mate's room.
- [unreported-site-is-answered-as-empty](unreported-site-is-answered-as-empty.md): `why` and `whatif` answer for an unreported site as if it were empty.
- [unsaved-cut-is-delivered](unsaved-cut-is-delivered.md): An early cut that could not be saved was delivered, and nobody was told.
- [unsaved-forwarder-called-safe](unsaved-forwarder-called-safe.md): A forwarder that could not save was called safe to restart.
- [unsettled-join-is-never-called-off](unsettled-join-is-never-called-off.md): The example viewers left an unsettled join behind.
- [unspent-claim-blocks-all](unspent-claim-blocks-all.md): A claim in the last 1% was never met, yet blocked all lower priorities.
- [unused-due-passes-over-a-premium-screen](unused-due-passes-over-a-premium-screen.md): A port lent an unused share to a basic screen ahead of a premium one.
- [up-is-never-ready-after-a-full-disk](up-is-never-ready-after-a-full-disk.md): `up` was never ready after a start on a full disk.
- [up-keeps-the-old-site](up-keeps-the-old-site.md): `up` with another site's token served neither site.
- [up-misses-a-relative-driver](up-misses-a-relative-driver.md): `up` did not find a driver from its file's folder.
- [upgrade-counted-as-recovery](upgrade-counted-as-recovery.md): An upgrade of the uplink counted as a recovery.
- [upgrade-reorders-link-readings](upgrade-reorders-link-readings.md): After an upgrade, an older link reading replaced a newer one.
- [uplink-packets-are-trusted](uplink-packets-are-trusted.md): The uplink's packets were read as if they had been through a socket.
- [uplink-probe-misses-a-quick-cut](uplink-probe-misses-a-quick-cut.md): The lab's uplink probe could miss a quick cut.
- [video-run-fails-after-its-summary](video-run-fails-after-its-summary.md): A video run failed after a summary with no violation.
- [viewer-above-its-link-blocks-a-join](viewer-above-its-link-blocks-a-join.md): A basic viewer above its link got a critical join refused.
- [viewer-bounces-off-a-lone-owner](viewer-bounces-off-a-lone-owner.md): A viewer went to and fro between a stand-in and an owner that heard nobody.
- [viewer-ignores-the-redirect-back](viewer-ignores-the-redirect-back.md): A viewer that followed its agent's name away from the owner never came back.
- [viewer-message-stops-agent](viewer-message-stops-agent.md): An exception over a viewer's message stopped the agent.
- [viewers-cannot-reach-their-agent](viewers-cannot-reach-their-agent.md): Viewers that could not reach their agent expired, or heard of no move.
- [vlan-tags-are-not-seen](vlan-tags-are-not-seen.md): A tagged join was charged, and served untagged.
- [voided-request-gathers-again](voided-request-gathers-again.md): A request that a cut had voided waited for an extra sync.
- [waiting-forwarder-guesses-its-joins](waiting-forwarder-guesses-its-joins.md): A forwarder that waited for its agent joined a flood, and let its own joins lapse.
- [waiting-joins-pass-a-lines-limit](waiting-joins-pass-a-lines-limit.md): Joins that waited passed a line's limit of 64 screens.
- [waiting-raise-overruns-a-shrunken-link](waiting-raise-overruns-a-shrunken-link.md): A raise that waited for a driver overruns a link that has shrunk.
- [watching-phone-counts-as-dark](watching-phone-counts-as-dark.md): A watching phone whose ticket named a port was called dark.
- [way-back-breaks-the-overrides](way-back-breaks-the-overrides.md): After the way back, a stopped viewer broke the list of overrides.
- [way-back-hides-the-history](way-back-hides-the-history.md): Going back to 0.6.0 hid the history.
- [weak-phone-pins-a-paced-tv](weak-phone-pins-a-paced-tv.md): A phone's weak Wi-Fi pinned a paced critical TV to its lowest tier.
- [web-answer-from-an-old-copy](web-answer-from-an-old-copy.md): An agent tells an admitted web player that it has no session.
- [web-players-use-up-the-descriptors](web-players-use-up-the-descriptors.md): Two lanes of web players took all the files.
- [weeks-peak-below-the-hours](weeks-peak-below-the-hours.md): A channel's peak over a week was below its peak over an hour.
- [what-players-still-suffer](what-players-still-suffer.md): Faults of players and their clocks that stay.
- [whatif-at-ignores-due-rules](whatif-at-ignores-due-rules.md): `whatif --at` ignored the rules that were due by then.
- [why-at-forgets-a-readdressed-viewer](why-at-forgets-a-readdressed-viewer.md): `why --at` lost a viewer whose tier had had a new address.
- [why-blames-a-line-without-evidence](why-blames-a-line-without-evidence.md): `why` blamed a viewer's line where the site could not know.
- [why-blames-the-player-for-a-full-port](why-blames-the-player-for-a-full-port.md): `why` blamed the player for a full port.
- [why-calls-web-viewer-untold](why-calls-web-viewer-untold.md): `why` called a web player untold, though every answer told it.
- [why-hides-a-viewer-that-cannot-be-told](why-hides-a-viewer-that-cannot-be-told.md): After an agent's restart, `why` hid that a viewer had not been told.
- [why-shows-a-move-that-was-never-made](why-shows-a-move-that-was-never-made.md): While the forwarder was down, `why` showed moves that were never made.
- [withdrawal-across-releases-answers-wrongly](withdrawal-across-releases-answers-wrongly.md): A withdrawal of 0.4.0 was confirmed and ignored.
- [withdrawal-finds-nothing-yet-ends-cut](withdrawal-finds-nothing-yet-ends-cut.md): A withdrawal said that it had found nothing, and then ended a cut.
- [withdrawn-change-old-address](withdrawn-change-old-address.md): A withdrawn change of channel gave a whole group its old address back.
- [withdrawn-cut-returns-in-a-recovery](withdrawn-cut-returns-in-a-recovery.md): Calls that waited for a recovery brought a withdrawn cut back for good.
- [withdrawn-reading-returns](withdrawn-reading-returns.md): A withdrawn reading came back after a forwarder's restart.
- [wobble-counts-as-recovery](wobble-counts-as-recovery.md): A tick of 10 kbit/s counted as a recovery.
- [woken-relay-retunes-boxes](woken-relay-retunes-boxes.md): A replaced relay that woke changed boxes' channels.
- [wrong-agent-clock-judges-tickets](wrong-agent-clock-judges-tickets.md): Tickets expired by the agent's own clock.
- [wrong-clock-blocks-cuts](wrong-clock-blocks-cuts.md): One fast clock silenced a source.
- [wrong-clock-reorders-audit](wrong-clock-reorders-audit.md): One wrong clock misdated and reordered the audit trail.
- [wrong-cursor-fills-heap](wrong-cursor-fills-heap.md): A wrong cursor ran the controller out of memory.
- [zap-to-a-better-row-loses-the-place](zap-to-a-better-row-loses-the-place.md): A channel change onto a better row gave the box's place away.
