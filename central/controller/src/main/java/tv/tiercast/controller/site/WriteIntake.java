package tv.tiercast.controller.site;

import com.google.common.collect.Lists;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.BrokenRuleException;
import tv.tiercast.core.chain.StepLimits;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.ledger.Epochs;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/** Judges a site's claims and appends before they are proposed. A follower passes them on, and an agent repeats what is dropped. */
final class WriteIntake {
    private static final long WARN_EVERY_MS = 10_000;

    private final SiteLog log;
    private final SiteHost host;
    private final AgentFeeds agents;
    private final WriteQueue queue;
    private final OwnerPolicy policy;
    private long warnAgainMs = Long.MIN_VALUE;

    WriteIntake(SiteLog log, SiteHost host, AgentFeeds agents, WriteQueue queue, OwnerPolicy policy) {
        this.log = log;
        this.host = host;
        this.agents = agents;
        this.queue = queue;
        this.policy = policy;
    }

    /** Returns whether the leader must hear of it. */
    boolean onClaim(MessageOrigin origin, FromSite message, OwnerContact owner) {
        SiteClaim claim = message.getClaim();
        Attach attach = message.getAttach();
        Owner present = log.keeper().granted();
        long clockId = message.getClockId();
        SiteClaim.Builder logged = SiteClaim.newBuilder().setWholeTableEpoch(claim.getWholeTableEpoch());
        if (log.keeper().isGranted(clockId)) {
            // It replaces no epoch, so it is refused if another grant overtakes it.
            return propose(SiteWrite.newBuilder().setClaim(logged.setOwner(present)));
        }
        String objection = policy.objection(attach, present);
        if (objection != null) {
            agents.reply(origin, ToSite.newBuilder().setError(objection));
            return false;
        }
        // After a loss of history, the owner's epoch is known only at the site.
        Owner rival = claim.getKnownEpoch() > present.getEpoch()
                ? present.toBuilder().setEpoch(claim.getKnownEpoch()).build()
                : present;
        policy.noteClaimant(attach, present);
        // An owner that 0.5.0 has named is refused here, so there is no silence to wait for.
        boolean inherited = log.hasInheritedOwner() && rival.equals(present);
        if (!(inherited || policy.allows(attach, rival, owner)) || mustWait(attach, present) || isLeftBehind(message)) {
            agents.reply(origin, ToSite.newBuilder().setGranted(present));
            return message.getRelay();
        }
        if (claim.getReplacesEpoch() < present.getEpoch()) {
            agents.reply(
                    origin,
                    ToSite.newBuilder()
                            .setGranted(present)
                            .setGrant(SiteGrant.newBuilder().setAsker(clockId).setOwner(present)));
            return false;
        }
        long generation = log.awaitedIn(host.node().fleet());
        logged.setOwner(policy.successor(
                        attach, clockId, present, log.delivered().budget()))
                .setReplacesEpoch(present.getEpoch())
                .setKnownEpoch(Epochs.carriedInto(generation, rival.getEpoch()))
                .setKnownVersion(Math.max(generation, claim.getKnownVersion()))
                .setKnownRevision(Math.max(generation, claim.getKnownRevision()));
        return propose(SiteWrite.newBuilder().setClaim(logged).setGeneration(generation));
    }

    /** Returns whether the leader must hear of it. */
    boolean onAppend(MessageOrigin origin, SiteAppend append) {
        if (log.keeper().isFromFormerOwner(append)) {
            refuse(
                    origin,
                    append.getClockId(),
                    broken(BrokenRule.NOT_THE_OWNER).setOwner(log.keeper().granted()));
            return false;
        }
        if (host.isLeading() && log.folds().isFlawed()) {
            refuse(origin, append.getClockId(), broken(BrokenRule.UNFIT_STEP).setDetail("its log cannot be rebuilt"));
        } else if (host.isLeading() && !demandsOpening(origin, append.getClockId())) {
            List<StoredStep> steps = worthLogging(origin, append);
            queue.addAppend(with(steps, append), steps);
        }
        return true;
    }

    /** Tells an owner to open the site again, if the controllers may have lost history since its grant. */
    boolean demandsOpening(MessageOrigin origin, long clockId) {
        boolean demands = host.isLeading() && log.awaitsClaim(host.node().fleet());
        if (demands) { // A deposed leader would not know of a later grant.
            host.afterProof(() -> {
                if (log.awaitsClaim(host.node().fleet())) {
                    refuse(origin, clockId, broken(BrokenRule.HISTORY_LOST));
                }
            });
        }
        return demands;
    }

    /** Leaves out repeats, steps whose parent was lost on the way, and those for which one entry has no room. */
    private List<StoredStep> worthLogging(MessageOrigin origin, SiteAppend append) {
        if (append.getEpoch() != log.keeper().granted().getEpoch()) {
            return List.of();
        }
        List<StoredStep> kept = new ArrayList<>(1);
        long version = queue.expectedVersion();
        long bytes = 0;
        try {
            for (int i = 0; i < append.getStepsCount(); i++) {
                StoredStep step = new StoredStep(append.getSteps(i));
                if (step.version() <= version) {
                    continue;
                }
                log.keeper().checkAlone(step);
                bytes += CodedOutputStream.computeBytesSize(SiteAppend.STEPS_FIELD_NUMBER, step.bytes());
                boolean full = bytes > StepLimits.MAX_STEP_BYTES
                        || kept.size() == StepLimits.MAX_TAIL_STEPS
                        || step.isOpening();
                if (step.parent() > version || (full && !kept.isEmpty())) {
                    break;
                }
                kept.add(step);
                version = step.version();
                if (step.isOpening()) {
                    break; // nothing is planned on it until it is stored
                }
            }
        } catch (BrokenRuleException e) {
            String objection = String.valueOf(e.getMessage());
            onUnfit(objection);
            refuse(origin, append.getClockId(), broken(BrokenRule.UNFIT_STEP).setDetail(objection));
        }
        return kept;
    }

    /** The append with only these of its steps, and with no field that is unknown here. */
    private static SiteAppend with(List<StoredStep> steps, SiteAppend append) {
        if (steps.size() == append.getStepsCount() && append.getUnknownFields().isEmpty()) {
            return append;
        }
        return append.toBuilder()
                .clearSteps()
                .addAllSteps(Lists.transform(steps, StoredStep::bytes))
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build();
    }

    /** A step has been rejected, here or by the log. */
    void onUnfit(String detail) {
        host.node().counters().count(Counter.STEPS_REJECTED);
        warn("its agent has written a record that cannot be stored: " + detail);
    }

    /** Only a whole log would make up for what an outdated table lacks. */
    private boolean isLeftBehind(FromSite message) {
        LastOpener last = log.lastOpener();
        boolean behind = OutdatedTables.isBehind(message, last)
                && log.awaitsClaim(host.node().fleet());
        if (behind) {
            warn("the agent at " + message.getAttach().getViewerAddress() + " has an outdated table, so the one at "
                    + last.getOwner().getViewerAddress()
                    + " is awaited. If that is gone, start this one with --role take_over");
        }
        return behind;
    }

    private void warn(String text) {
        if (host.isLeading() && host.nowMs() >= warnAgainMs) {
            warnAgainMs = host.nowMs() + WARN_EVERY_MS;
            host.siteLog().warn(log.site(), text);
        }
    }

    /** A standby leaves a new site to its first agent. And the site's own settings come first, since ours would replace them. */
    private boolean mustWait(Attach attach, Owner present) {
        ClusterView fleet = host.node().fleet();
        return (attach.getTableUnread() && (present.getEpoch() == 0 || log.isUnreported(fleet)))
                || fleet.originOf(log.site()).hasUnheard();
    }

    private boolean propose(SiteWrite.Builder claim) {
        if (host.isLeading()) {
            queue.addClaim(claim);
        }
        return true;
    }

    private void refuse(MessageOrigin origin, long asker, SiteReceipt.Builder receipt) {
        agents.reply(origin, ToSite.newBuilder().setReceipt(receipt.setAsker(asker)));
    }

    private static SiteReceipt.Builder broken(BrokenRule rule) {
        return SiteReceipt.newBuilder().setBroken(rule);
    }
}
