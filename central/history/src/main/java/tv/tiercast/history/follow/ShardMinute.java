package tv.tiercast.history.follow;

import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoverageMinute;
import tv.tiercast.history.store.HistoryTable;

/** A minute of one shard that is not yet written. */
final class ShardMinute {
    /** A look stands for the seconds since the last one, if there are no more than this, as in an election. */
    private static final int BRIDGED_S = 3;

    /** A replica that is paused or cut off has noticed by then, so one that still has a quorum has had the minute's last records. */
    private static final long BORNE_OUT_AFTER_MS = 3000;
    /** By then it is known whether a minute is whole. */
    static final long SETTLED_AFTER_MS = BORNE_OUT_AFTER_MS + 1000 * BRIDGED_S;

    final long minuteMs;
    private final int shard;
    private final boolean namesViewers;
    private final Set<SiteFollower> sites = new LinkedHashSet<>();
    private @Nullable ShardSecond last;
    /** As it ended; null until then. */
    private @Nullable List<AudienceMinute> lastAudiences;

    private long lookedMs;
    /** Up to this look, no longer time than is bridged has been without a quorum. */
    private long inTouchMs;

    private int countedThroughS;
    private int seconds;
    private int ledS;
    private boolean spoiled;
    private boolean repeated;

    ShardMinute(int shard, long minuteMs, boolean namesViewers) {
        this.namesViewers = namesViewers;
        this.shard = shard;
        this.minuteMs = minuteMs;
        this.inTouchMs = minuteMs;
    }

    /** Takes every look at its shard, of this minute or a later one. */
    void add(ShardSecond look, IntFunction<SiteFollower> followers) {
        if (isOpen() && look.minuteMs() != minuteMs) {
            if (last != null && countedThroughS < 60 && countedThroughS >= 60 - BRIDGED_S) {
                count(last, 60, followers);
            }
            lastAudiences = audiences();
        } else if (isOpen() && look.hasQuorum()) {
            count(look, look.secondOfMinute() + 1, followers);
            last = look;
        }
        if (!isBorneOut()) {
            spoiled |= look.missedRecords();
            lookedMs = look.wallMs();
            inTouchMs = look.hasQuorum() && isInTouchAt(lookedMs) ? lookedMs : inTouchMs;
        }
    }

    boolean isOpen() {
        return lastAudiences == null;
    }

    boolean has(SiteFollower site) {
        return sites.contains(site);
    }

    /** Some of its rows are lost. */
    void spoil() {
        spoiled = true;
    }

    /** The files have this minute already, from before a restart or a step of the clock. A second set of rows would double it. */
    void leaveOut() {
        repeated = true;
    }

    boolean isLeftOut() {
        return repeated;
    }

    /** What it has so far. It is whole if nothing is missing up to this time. */
    List<? extends Message> rows(HistoryTable table, long wallMs) {
        if (seconds == 0) {
            return List.of();
        }
        long dueS = Math.min(60, (wallMs - minuteMs) / 1000);
        return switch (table) {
            case AUDIENCES -> lastAudiences == null ? audiences() : lastAudiences;
            case COVERAGE ->
                List.of(CoverageMinute.newBuilder()
                        .setMinuteMs(minuteMs)
                        .setShard(shard)
                        .setSeconds(seconds)
                        .setLedS(ledS)
                        .setNamesViewers(namesViewers)
                        .setWhole(!spoiled
                                && dueS - countedThroughS <= BRIDGED_S
                                && (isBorneOut() || isInTouchAt(Math.max(wallMs, lookedMs))))
                        .build());
            case VIEWER_EVENTS, SITE_EVENTS, SITES, HARMS -> List.of();
        };
    }

    private boolean isBorneOut() {
        return inTouchMs >= minuteMs + HistoryTable.MINUTE_MS + BORNE_OUT_AFTER_MS;
    }

    private boolean isInTouchAt(long wallMs) {
        return wallMs / 1000 - inTouchMs / 1000 <= BRIDGED_S;
    }

    private void count(ShardSecond look, int throughS, IntFunction<SiteFollower> followers) {
        int passedS = throughS - countedThroughS;
        countedThroughS = throughS;
        if (passedS < 1 || passedS > BRIDGED_S) {
            spoiled = true;
            passedS = 1;
        }
        seconds += passedS;
        ledS += look.leading() ? passedS : 0;
        for (SiteLook second : look.sites()) {
            SiteFollower site = followers.apply(second.getSite());
            spoiled |= second.getUnknown();
            sites.add(site);
            site.onSecond(second, look, passedS);
        }
    }

    private List<AudienceMinute> audiences() {
        Long2ObjectMap<AudienceMinute.Builder> tiers = new Long2ObjectOpenHashMap<>();
        for (SiteFollower site : sites) {
            Ledger ledger = site.ledger();
            Groups groups = ledger.groups();
            int[] lowered = new int[groups.limit()];
            for (int slot = 0; ledger.rationed() > 0 && slot < ledger.size(); slot++) {
                lowered[ledger.group(slot)] += ledger.isRationed(slot) && ledger.kbps(slot) > 0 ? 1 : 0;
            }
            for (int group = 0; group < groups.limit(); group++) {
                if (groups.isOpen(group)) {
                    AudienceMinute.Builder tier = tiers.computeIfAbsent(
                            (long) groups.channel(group) << 32 | groups.kbps(group), this::emptyTier);
                    tier.setViewers(tier.getViewers() + groups.members(group))
                            .setLowered(tier.getLowered() + lowered[group])
                            .setSites(tier.getSites() + 1);
                }
            }
        }
        return tiers.values().stream().map(AudienceMinute.Builder::build).toList();
    }

    private AudienceMinute.Builder emptyTier(long channelAndKbps) {
        return AudienceMinute.newBuilder()
                .setMinuteMs(minuteMs)
                .setShard(shard)
                .setChannel((int) (channelAndKbps >> 32))
                .setKbps((int) channelAndKbps);
    }
}
