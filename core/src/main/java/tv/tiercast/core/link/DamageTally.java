package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.forwarder.GroupLoss;
import tv.tiercast.protocol.vitals.SiteDamage;
import tv.tiercast.protocol.vitals.ViewerDamage;

/**
 * Counts the time in which viewers' pictures are damaged, which is for about a second after their group has lost a packet on its
 * way to the site. It goes by the forwarder's figures, so it covers viewers that report nothing, and none can inflate it.
 */
public final class DamageTally {
    /** The alarm looks back over so many periods, one bit each. */
    private static final int PERIODS = 20;

    /** More than a cut takes to notice and fit. */
    private static final int ALARMING_PERIODS = 14;

    private static final int ONE_VIEWER_IN = 20;

    private static final class Spoiled {
        long totalMs;
        long lastMs;
    }

    private final Long2ObjectMap<Spoiled> viewers = new Long2ObjectOpenHashMap<>(0);
    private final long[] totalMsByRank = new long[Priorities.COUNT];
    private long pruneAtMs;
    private int badPeriods;
    private boolean alarming;
    private int damaged;

    /** Call it at the end of each period, with the groups that have lost packets lately. */
    public void onPeriod(List<GroupLoss> lossy, Ledger delivered, long periodMs, long nowMs) {
        int count = 0;
        Groups groups = delivered.groups();
        for (int group = 0; !lossy.isEmpty() && group < groups.limit(); group++) {
            int first = groups.isOpen(group) ? groups.firstMember(group) : Ledger.NONE;
            if (first != Ledger.NONE && isAmong(lossy, delivered.channel(first), delivered.kbps(first))) {
                count += groups.members(group);
                addToMembers(delivered, first, periodMs, nowMs);
            }
        }
        boolean bad = count > 0 && count * ONE_VIEWER_IN >= delivered.size();
        damaged = bad ? count : damaged;
        badPeriods = (badPeriods << 1 | (bad ? 1 : 0)) & ((1 << PERIODS) - 1);
        alarming = Integer.bitCount(badPeriods) >= (alarming ? PERIODS - ALARMING_PERIODS : ALARMING_PERIODS);
        if (nowMs >= pruneAtMs) {
            pruneAtMs = nowMs + LossSpells.KEPT_MS / 15;
            viewers.values().removeIf(spoiled -> nowMs - spoiled.lastMs > LossSpells.KEPT_MS);
        }
    }

    /** How many viewers' pictures are damaged; 0 unless that is one in twenty, and has lasted. */
    public int alarmingViewers() {
        return alarming ? damaged : 0;
    }

    /** The totals begin afresh with each owner, since what a standby has counted was its owner's to report. */
    public void onOwned() {
        Arrays.fill(totalMsByRank, 0);
    }

    public Optional<SiteDamage> totals(long epoch) {
        return Arrays.stream(totalMsByRank).allMatch(ms -> ms == 0)
                ? Optional.empty()
                : Optional.of(SiteDamage.newBuilder()
                        .setEpoch(epoch)
                        .addAllViewerMs(Arrays.stream(totalMsByRank).boxed().toList())
                        .build());
    }

    public List<ViewerDamage> byViewer(long nowMs) {
        return viewers.long2ObjectEntrySet().stream()
                .map(each -> ViewerDamage.newBuilder()
                        .setViewer(each.getLongKey())
                        .setSeconds((int) ((each.getValue().totalMs + 999) / 1_000))
                        .setAgoS((int) ((nowMs - each.getValue().lastMs) / 1_000))
                        .build())
                .toList();
    }

    private void addToMembers(Ledger delivered, int first, long periodMs, long nowMs) {
        for (int slot = first; slot != Ledger.NONE; slot = delivered.nextMember(slot)) {
            Spoiled spoiled = viewers.computeIfAbsent(delivered.viewer(slot), viewer -> new Spoiled());
            spoiled.totalMs += periodMs;
            spoiled.lastMs = nowMs;
            totalMsByRank[delivered.rank(slot)] += periodMs;
        }
    }

    private static boolean isAmong(List<GroupLoss> lossy, int channel, int kbps) {
        for (GroupLoss loss : lossy) {
            boolean ofTier = loss.getChannel() == channel && (loss.getKbps() == 0 || loss.getKbps() == kbps);
            if (loss.getLossPpm() != 0 && (ofTier || loss.getChannel() == 0)) {
                return kbps > 0;
            }
        }
        return false;
    }
}
