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
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoverageMinute;
import tv.tiercast.history.store.HistoryTable;

/** The minute of one shard that is being recorded. */
final class ShardMinute {
    /** A look stands for the seconds since the last one, if there are no more than this, as in an election. */
    private static final int BRIDGED_S = 3;

    final long minuteMs;
    private final int shard;
    private final boolean namesViewers;
    private final Set<SiteFollower> sites = new LinkedHashSet<>();
    private @Nullable ShardSecond last;
    private int countedThroughS;
    private int seconds;
    private int ledS;
    private boolean spoiled;
    private boolean repeated;

    ShardMinute(int shard, long minuteMs, boolean namesViewers) {
        this.namesViewers = namesViewers;
        this.shard = shard;
        this.minuteMs = minuteMs;
    }

    void add(ShardSecond look, IntFunction<SiteFollower> followers) {
        spoiled |= look.missedRecords();
        if (look.hasQuorum()) {
            count(look, look.secondOfMinute() + 1, followers);
            last = look;
        }
    }

    /** The minute is over, and this look is of another. */
    void end(ShardSecond next, IntFunction<SiteFollower> followers) {
        spoiled |= next.missedRecords();
        if (last != null && countedThroughS < 60 && countedThroughS >= 60 - BRIDGED_S) {
            count(last, 60, followers);
        }
    }

    /** Some of its rows are lost. */
    void spoil() {
        spoiled = true;
    }

    /** The files have this minute already, from before a restart or a step of the clock. A second set of rows would double it. */
    void leaveOut() {
        repeated = true;
    }

    /** What it has so far. It is whole if nothing is missing up to this time. */
    List<? extends Message> rows(HistoryTable table, long wallMs) {
        if (seconds == 0 || repeated) {
            return List.of();
        }
        long dueS = Math.min(60, (wallMs - minuteMs) / 1000);
        return switch (table) {
            case SITES ->
                sites.stream().map(site -> site.tally.totals(minuteMs)).toList();
            case HARMS ->
                sites.stream()
                        .flatMap(site -> site.tally.harms(minuteMs).stream())
                        .toList();
            case AUDIENCES -> audiences();
            case COVERAGE ->
                List.of(CoverageMinute.newBuilder()
                        .setMinuteMs(minuteMs)
                        .setShard(shard)
                        .setSeconds(seconds)
                        .setLedS(ledS)
                        .setNamesViewers(namesViewers)
                        .setWhole(!spoiled && dueS - countedThroughS <= BRIDGED_S)
                        .build());
            case VIEWER_EVENTS, SITE_EVENTS -> List.of();
        };
    }

    void clearTallies() {
        sites.forEach(site -> site.tally.clear());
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
        for (SiteSecond second : look.sites()) {
            SiteFollower site = followers.apply(second.site());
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
