package tv.tiercast.agent.fallback;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.agent.viewer.Ladders;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.CutStage;

/** Takes one site through the {@link FallbackState states} of a fallback. */
public final class SiteFallback {
    /** An owner that has not fitted the link by now is in trouble, though its pulses may not have shown it yet. */
    private static final long OWNERS_TURN_MS = 40;

    private static final long TELLING_MS = 20;

    /** Until a site has been served for this long, a cut that is passed on may be one that was never committed, or has ended. */
    private static final long SERVED_MS = 2_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final SiteDuty duty;
    private final InstallBacklog backlog;
    private final Installer installer;
    private final Audience audience;
    private final Ladders ladders;
    private final Allowance forOthers;
    private final BiConsumer<String, RuntimeException> survive;
    private final FallbackObstacles obstacles;
    private final PassedCuts passed = new PassedCuts();
    private FallbackState state = FallbackState.NONE;
    private long overSinceMs = NEVER;
    private boolean tableRead;
    private long sentNumber;
    private long sentMs;
    private long toldNumber;
    private @Nullable FallbackNotice standing;

    /** @param forOthers sites that the lane may refit for owners that are alive */
    public SiteFallback(
            SiteDuty duty,
            InstallBacklog backlog,
            Installer installer,
            Audience audience,
            Ladders ladders,
            Allowance forOthers,
            BiConsumer<String, RuntimeException> survive) {
        this.duty = duty;
        this.backlog = backlog;
        this.installer = installer;
        this.audience = audience;
        this.ladders = ladders;
        this.forOthers = forOthers;
        this.survive = survive;
        this.obstacles = new FallbackObstacles(backlog, installer.fitness());
    }

    public FallbackState state() {
        return state;
    }

    /** Until when a site of this shard may fall back; 0 if it may not now. */
    public static long leaseEndMs(ShardRoute shard, long nowMs) {
        long endMs = FallbackObstacles.leaseEndMs(shard);
        return nowMs < endMs ? endMs : 0;
    }

    /** Takes an operator's cut from a controller, and has {@code wake} run once its record is overdue. */
    public void onPassedOn(Declaration cut, ShardRoute shard, SiteClock clock, Runnable wake) {
        long nowMs = clock.nowMs();
        if (duty.connectedForMs() >= SERVED_MS && !shard.mayBeReadingBacklog(nowMs) && passed.add(cut, nowMs)) {
            clock.after(PassedCuts.PATIENCE_MS, wake);
        }
    }

    /** Falls back if the site is over its link or an overdue cut and may, as soon as the forwarder has confirmed every earlier install. */
    public void advance(ShardRoute shard, long capacityKbps, long nowMs) {
        prepareToTell(); // a turn after the plan, so that the lane's other cut sites have sent theirs
        Budget cut = cutToFit(capacityKbps, nowMs);
        Lineup lineup = ladders.lineup();
        boolean due =
                cut != null && (duty.ownsSite() || isStandbysTurn(nowMs)) && obstacles.areClear(shard, lineup, nowMs);
        if (due && !duty.ownsSite() && !tableRead) {
            tableRead = true;
            installer.readTable(0); // news of the owner's installs reaches a standby unhurried
        }
        if (due && cut != null && lineup != null && installer.isSettled()) {
            CutStage.HEARD.reachedBy(backlog.delivered().site());
            SiteRecord record = plan(lineup, cut);
            if (record != null) {
                CutStage.PLANNED.reachedBy(record.getSite());
                installer.fallBack(record, duty.highestEpoch(), FallbackObstacles.leaseEndMs(shard), nowMs);
                sentNumber = record.getVersion();
                sentMs = nowMs;
            }
        }
        review(due, nowMs);
    }

    /** Starting the site afresh would only meet the same table and catalog again, and keep the cut from the controllers too. */
    private @Nullable SiteRecord plan(Lineup lineup, Budget cut) {
        try {
            return FallbackPlanner.plan(backlog.delivered(), lineup, cut);
        } catch (RuntimeException e) {
            survive.accept("site " + backlog.delivered().site() + " has no fallback under this catalog", e);
            obstacles.onUnplannable(lineup);
            return null;
        }
    }

    /** Call it before the forwarder's confirmation is taken, which may come before the next {@link #advance}. */
    public void prepareToTell() {
        FallbackOverlay saving = installer.awaitedFallback();
        if (saving != null) {
            audience.prepareToTell(saving.delivered(), saving.delivered());
        }
    }

    /** Call it whenever what the forwarder delivers has changed. */
    public void onInstalled(long nowMs) {
        FallbackOverlay fallback = backlog.fallback();
        if (fallback != null) {
            standing = FallbackNotices.of(
                    fallback.delivered(),
                    fallback.message().getTableVersion(),
                    standing == null ? nowMs : standing.getSinceMs());
            // The uplink was over its link until a moment ago, which may have been too short for the site to see.
            audience.loss().onOverfull(nowMs);
        } else if (standing != null) {
            passed.onAnswered(standing.getSinceMs());
            standing = null;
        }
        review(state == FallbackState.DUE, nowMs);
    }

    /** What every message to the controllers says of it; null if there is none, nor about to be. */
    public @Nullable FallbackNotice notice() {
        return standing == null && state.isUnderWay() ? FallbackNotice.getDefaultInstance() : standing;
    }

    /** How often each obstacle has kept this agent from falling back, by the obstacle's number. */
    public IntList missed() {
        return obstacles.counts();
    }

    /** The budget that the site is over; null if it fits. */
    private @Nullable Budget cutToFit(long capacityKbps, long nowMs) {
        Ledger delivered = backlog.delivered();
        Budget overdue = passed.addOverdue(delivered.budget(), backlog.budget(), nowMs);
        // A standby hears late of the records that its owner installs, so it cannot tell that one is overdue.
        Budget declared = duty.ownsSite() || !duty.ownerIsPrompt() ? overdue : delivered.budget();
        if (delivered.loadKbps() <= Math.min(capacityKbps, Budgets.effectiveKbps(declared))) {
            overSinceMs = NEVER;
            tableRead = false;
            obstacles.onFitted();
            return null;
        }
        overSinceMs = Math.min(overSinceMs, nowMs);
        return capacityKbps < delivered.loadKbps()
                ? Budgets.withLink(declared, OptionalLong.of(capacityKbps))
                : declared;
    }

    /** A fallback only lowers, and the forwarder takes one of each number, so a standby need not own the site to make it. */
    private boolean isStandbysTurn(long nowMs) {
        return duty.isNextInLine()
                && (tableRead
                        || !duty.ownerIsPrompt()
                        || (nowMs - overSinceMs >= OWNERS_TURN_MS && forOthers.draw(1, nowMs)));
    }

    private void review(boolean due, long nowMs) {
        FallbackOverlay fallback = backlog.fallback();
        if (installer.awaitedFallback() != null) {
            state = FallbackState.SAVING;
        } else if (due) {
            state = FallbackState.DUE;
        } else if (fallback == null) {
            state = FallbackState.NONE;
        } else {
            boolean telling = nowMs - sentMs < TELLING_MS && !audience.hasOpenRequests();
            state = telling ? FallbackState.TELLING : FallbackState.STANDING;
        }
        if (fallback != null && fallback.number() != toldNumber && !duty.ownsSite()) {
            tellAsStandby(fallback, nowMs);
        }
    }

    /** An owner that stands still may not have told the viewers of its own fallback either. */
    private void tellAsStandby(FallbackOverlay fallback, long nowMs) {
        if (fallback.number() == sentNumber || (duty.isNextInLine() && !duty.ownerIsPrompt())) {
            long knownNumber = Math.max(toldNumber, fallback.message().getTableVersion());
            audience.tellInOwnersPlace(fallback.delivered(), knownNumber, nowMs);
            toldNumber = fallback.number();
        }
    }
}
