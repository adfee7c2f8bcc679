package tv.tiercast.api.service;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.history.ControllerHistory;
import tv.tiercast.history.HistorySettings;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;

/** Checks what a call asks of the history, and opens the investigation. */
public final class HistoryAccess {
    /** Every shard has been looked at since then. */
    private static final long LOOKED_AT_MS = 400;

    private static final int USUAL_STEPS = 100;
    private static final int MAX_STEPS = 1500;
    private static final List<Integer> STEP_MINUTES = List.of(1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440);

    /** It is not empty, and does not reach into the future. */
    record Period(long fromMs, long toMs) {
        /** The shortest round step of which so many span it. */
        long stepMs(int steps) {
            if (steps < 0 || steps > MAX_STEPS) {
                throw new BadInputException("'steps' can be at most " + MAX_STEPS);
            }
            long minutes = LongMath.divide(
                    toMs - fromMs, (steps == 0 ? USUAL_STEPS : steps) * HistoryTable.MINUTE_MS, RoundingMode.UP);
            return HistoryTable.MINUTE_MS
                    * STEP_MINUTES.stream()
                            .mapToLong(round -> round)
                            .filter(round -> round >= minutes)
                            .findFirst()
                            .orElse(1440 * LongMath.divide(minutes, 1440, RoundingMode.UP));
        }

        /** Figures are kept by the minute. */
        Period fromWholeMinute() {
            return new Period(fromMs - fromMs % HistoryTable.MINUTE_MS, toMs);
        }
    }

    private final Backend backend;
    private final ControllerHistory history;

    public HistoryAccess(Backend backend, ControllerHistory history) {
        this.backend = backend;
        this.history = history;
    }

    SiteIndex index() {
        return backend.index();
    }

    long nowMs() {
        return backend.wallMs() - LOOKED_AT_MS;
    }

    List<DisabledTier> disabledTiers() {
        return TierFacts.running(index().config().getDisabledTiersList(), backend.wallMs());
    }

    List<ChannelRule> channelRules() {
        return ChannelRuleCalls.unended(index().config(), backend.wallMs());
    }

    /** A time of 0 is one that was not given. */
    Period period(long fromMs, long toMs, Duration usual) {
        long nowMs = nowMs();
        long endMs = toMs == 0 ? nowMs : Math.min(toMs, nowMs);
        long startMs = fromMs == 0 ? Math.max(0, endMs - usual.toMillis()) : fromMs;
        if (startMs >= endMs) {
            throw new BadInputException(
                    startMs >= nowMs
                            ? "that time has not come yet; the controllers' time is "
                                    + Instant.ofEpochSecond(nowMs / 1000)
                            : "the period must end after it starts");
        }
        if (endMs - startMs > TimeUnit.DAYS.toMillis(HistorySettings.MAX_DAYS + 1)) {
            throw new BadInputException("a period can be at most " + HistorySettings.MAX_DAYS
                    + " days, and this one starts at " + Instant.ofEpochMilli(startMs));
        }
        return new Period(startMs, endMs);
    }

    /** Empty for all, those that have been removed included. */
    List<Integer> sites(String sites, String region) {
        if (!sites.isEmpty() && !region.isEmpty()) {
            throw new BadInputException("give sites or a region, not both");
        }
        if (region.isEmpty() && (sites.isEmpty() || sites.equalsIgnoreCase("all"))) {
            return List.of();
        }
        return (region.isEmpty() ? index().sites(sites) : index().region(region))
                .stream().map(SiteConfig::getId).toList();
    }

    Investigation open(List<Integer> sites, Period period) {
        return open(sites, period, false);
    }

    Investigation open(List<Integer> sites, Period period, boolean needsViewers) {
        return new Investigation(history.witnesses(), sites, period.fromMs, period.toMs, needsViewers);
    }

    /** Refuses while a running controller has minutes that no other has. */
    void requireHandedOn(int controller) {
        int minutes = backend.cluster().isInTouchWith(controller) ? history.minutesOnlyAt(controller) : 0;
        if (minutes > 0) {
            throw ApiException.conflict(MembershipCalls.BEING_COPIED + " from controller " + controller
                    + ", which alone has " + minutes + " min of it. To remove it without that, stop it first");
        }
    }

    boolean maySeeViewers(String who) {
        return backend.access().getTokensList().stream()
                .anyMatch(
                        token -> token.getName().equals(who) && Endpoint.Kind.VIEWING.roles.contains(token.getRole()));
    }
}
