package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.forwarder.Handoffs.Handoff;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Holdings;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;

/**
 * What one site delivers: the saved table, and on top of it the handoffs that there is room for.
 * Each operation ends by telling the data plane, and returns the viewers for whom something changed, perhaps some of
 * them twice.
 */
final class Fanout implements Holdings {
    private final OpenGroups traffic = new OpenGroups();
    private final Handoffs handoffs = new Handoffs();
    private final DataPlane plane;
    private Ledger ledger;
    private long wallMs;
    private PortRates portRates = PortRates.NONE;
    private OptionalLong capacityKbps = OptionalLong.empty();
    private Map<String, Long> branchCapacitiesKbps = Map.of();

    // The budget before the last cut, and until when that cut's handoffs may last.
    private long uncutKbps;
    private long uncutUntilUs = Long.MIN_VALUE;

    Fanout(Ledger saved, DataPlane plane, long nowUs) {
        this.plane = plane;
        ledger = new Ledger(saved.site());
        replace(saved, nowUs);
    }

    /** They hold for the handoffs of the records that follow. */
    void setPortRates(PortRates rates) {
        portRates = rates;
    }

    /** Swaps in a whole table, with no handoffs. */
    LongList replace(Ledger next, long nowUs) {
        traffic.advance(nowUs);
        LongList changed = new LongArrayList();
        Ledger old = ledger;
        ledger = next;
        for (int slot = 0; slot < old.size(); slot++) {
            if (next.slotOf(old, slot) == Ledger.NONE) {
                changed.add(old.viewer(slot));
            }
        }
        for (int slot = 0; slot < next.size(); slot++) {
            int was = old.slotOf(next, slot);
            if (GroupKey.ofSlot(old, was) != GroupKey.ofSlot(next, slot) || old.number(was) != next.number(slot)) {
                changed.add(next.viewer(slot));
            }
        }
        handoffs.all().forEach(handoff -> end(handoff, changed));
        recountAll();
        return deliver(changed, nowUs);
    }

    /** Applies records that have been checked. Only their net effect is delivered. */
    LongList apply(List<SiteRecord> records, long nowUs) {
        traffic.advance(nowUs);
        Long2LongOpenHashMap groupBefore = new Long2LongOpenHashMap(4);
        LongList touched = new LongArrayList();
        List<Handoff> wanted = new ArrayList<>();
        for (SiteRecord record : records) {
            for (Change change : record.getChangesList()) {
                if (!groupBefore.containsKey(change.getViewer())) {
                    touched.add(change.getViewer());
                    groupBefore.put(change.getViewer(), release(change.getViewer(), nowUs, wanted));
                }
            }
        }
        long budgetBeforeKbps = ledger.budgetKbps();
        records.forEach(ledger::apply);

        LongList changed = new LongArrayList(touched.size());
        for (int i = 0; i < touched.size(); i++) {
            long viewer = touched.getLong(i);
            long before = groupBefore.get(viewer);
            long after = GroupKey.ofSlot(ledger, ledger.slotOf(viewer));
            recount(before);
            traffic.setCarried(after, true);
            if (before != GroupKey.NONE || after != GroupKey.NONE) {
                changed.add(viewer);
            }
        }
        noteCut(budgetBeforeKbps, nowUs);
        makeRoom(changed, nowUs);
        grant(wanted, changed, nowUs);
        return deliver(changed, nowUs);
    }

    /** Swaps in what a cut makes of the present ledger. Unless it is planned it starts no handoffs, as the link has just run short. */
    LongList fallBack(Ledger lowered, long nowUs) {
        traffic.advance(nowUs);
        long versionBefore = ledger.version();
        long budgetBeforeKbps = ledger.budgetKbps();
        List<Handoff> wanted = new ArrayList<>();
        if (PlannedBudgets.untilStartKbps(lowered) > lowered.budgetKbps()) {
            for (int slot = 0; slot < lowered.size(); slot++) {
                if (lowered.number(slot) > versionBefore) {
                    release(lowered.viewer(slot), nowUs, wanted);
                }
            }
        }
        ledger = lowered;
        LongList changed = new LongArrayList(lowered.size());
        for (int slot = 0; slot < lowered.size(); slot++) {
            if (lowered.number(slot) > versionBefore) {
                changed.add(lowered.viewer(slot));
            }
        }
        for (Handoff handoff : handoffs.all()) {
            if (lowered.number(lowered.slotOf(handoff.viewer())) > versionBefore) {
                handoffs.end(handoff);
            }
        }
        recountAll();
        noteCut(budgetBeforeKbps, nowUs);
        makeRoom(changed, nowUs);
        grant(wanted, changed, nowUs);
        return deliver(changed, nowUs);
    }

    /** @param branchesKbps by name, for the links below the uplink that have a reading */
    LongList setCapacity(OptionalLong kbps, Map<String, Long> branchesKbps, long nowUs) {
        traffic.advance(nowUs);
        capacityKbps = kbps;
        branchCapacitiesKbps = branchesKbps;
        LongList changed = new LongArrayList();
        makeRoom(changed, nowUs);
        if (!branchesKbps.isEmpty()) {
            grant(new ArrayList<>(), changed, nowUs);
        }
        return deliver(changed, nowUs);
    }

    /** Ends the handoffs that are past their deadlines, or have done their work. */
    LongList endDueHandoffs(long nowUs) {
        if (handoffs.oldest() == null) {
            return LongLists.emptyList();
        }
        traffic.advance(nowUs);
        LongList changed = new LongArrayList();
        for (long viewer : plane.takeFinishedHandoffs()) {
            Handoff finished = handoffs.of(viewer);
            if (finished != null) {
                end(finished, changed);
            }
        }
        for (Handoff due = handoffs.oldest(); due != null && due.endsAtUs() <= nowUs; due = handoffs.oldest()) {
            end(due, changed);
            plane.onHandoffExpired(traffic.loadKbps(), due.endsAtUs());
        }
        return changed.isEmpty() ? changed : deliver(changed, nowUs);
    }

    /** A site that is cut off gets no record when a reserve's time is up, so the forwarder's own clock ends it. */
    void onWallTime(long nowMs) {
        wallMs = nowMs;
    }

    Ledger ledger() {
        return ledger;
    }

    Handoffs handoffs() {
        return handoffs;
    }

    /** Its viewer's rank as it is now, which the very records that moved it may have changed. */
    int rankOf(Handoff handoff) {
        int slot = ledger.slotOf(handoff.viewer());
        return slot == Ledger.NONE ? Integer.MAX_VALUE : ledger.plannedRank(slot);
    }

    OpenGroups traffic() {
        return traffic;
    }

    DataPlane plane() {
        return plane;
    }

    @Override
    public @Nullable Seat seat(long viewer) {
        int slot = ledger.slotOf(viewer);
        if (slot == Ledger.NONE) {
            return null;
        }
        return new Seat(
                feedOf(ledger, slot),
                handoffs.of(viewer) != null,
                ledger.reason(slot) != Reason.LOSS,
                ledger.plannedRank(slot));
    }

    @Override
    public boolean isKnown() {
        return ledger.version() > 0;
    }

    @Override
    public SiteTiers tiers() {
        return ledger.budget().getTiers();
    }

    @Override
    public List<Feed> carried() {
        return Arrays.stream(traffic.groups())
                .mapToObj(group -> new Feed(GroupKey.channel(group), GroupKey.kbps(group), 0, 0))
                .toList();
    }

    @Override
    public List<Feed> reserved() {
        return tiers().getReservedCount() == 0
                ? List.of()
                : tiers().getReservedList().stream()
                        .filter(tier -> !hasEnded(tier))
                        .map(tier -> new Feed(tier.getChannel(), tier.getKbps(), tier.getAddress(), tier.getSource()))
                        .toList();
    }

    @Override
    public long idleKbps() {
        long kbps = 0;
        for (ReservedTier tier : tiers().getReservedList()) {
            kbps += traffic.carries(GroupKey.of(tier.getChannel(), tier.getKbps())) ? 0 : tier.getKbps();
        }
        return kbps;
    }

    @Override
    public long loadKbps() {
        return traffic.loadKbps();
    }

    @Override
    public long roomKbps() {
        return limitKbps()
                - ledger.groups().charges().extraKbps((channel, kbps) -> traffic.carries(GroupKey.of(channel, kbps)));
    }

    @Override
    public long limitKbps() {
        return Math.min(PlannedBudgets.untilStartKbps(ledger), capacityKbps.orElse(Long.MAX_VALUE));
    }

    /** Of the viewers that have a picture. */
    static Map<Long, Feed> feedsOf(Ledger table) {
        Map<Long, Feed> feeds = new HashMap<>();
        for (int slot = 0; slot < table.size(); slot++) {
            if (table.kbps(slot) > 0) {
                feeds.put(table.viewer(slot), feedOf(table, slot));
            }
        }
        return feeds;
    }

    private static Feed feedOf(Ledger table, int slot) {
        return new Feed(table.channel(slot), table.kbps(slot), table.address(slot), table.source(slot));
    }

    private boolean hasEnded(ReservedTier tier) {
        return tiers().getFavouredList().stream()
                .anyMatch(channel -> channel.getChannel() == tier.getChannel()
                        && channel.getReserveUntilWallMs() != 0
                        && channel.getReserveUntilWallMs() <= wallMs);
    }

    private LongList deliver(LongList changed, long nowUs) {
        plane.deliver(this, changed, nowUs);
        return changed;
    }

    /**
     * Readies a viewer for a change and returns its present group. One that is already in a handoff
     * gets no second one, so that no chain of moves keeps it in two groups.
     */
    private long release(long viewer, long nowUs, List<Handoff> wanted) {
        int slot = ledger.slotOf(viewer);
        long group = GroupKey.ofSlot(ledger, slot);
        Handoff running = handoffs.of(viewer);
        if (running != null) {
            handoffs.end(running);
            recount(running.group());
        } else if (GroupKey.kbps(group) != 0 && plane.handoffUs() > 0) {
            wanted.add(
                    new Handoff(viewer, group, ledger.address(slot), ledger.source(slot), nowUs + plane.handoffUs()));
        }
        return group;
    }

    /** First ends those whose room on a port the table now needs. */
    private void grant(List<Handoff> wanted, LongList changed, long nowUs) {
        PortLoads ports = new PortLoads(portRates, ledger, handoffs, branchCapacitiesKbps);
        for (Handoff handoff : ports.hasLimits() ? handoffs.all() : List.<Handoff>of()) {
            if (ports.evict(handoff)) {
                end(handoff, changed);
            }
        }
        long withinKbps = handoffRoomKbps(nowUs);
        wanted.sort(Comparator.comparingInt(this::rankOf));
        for (Handoff handoff : wanted) {
            long loadKbps = traffic.loadKbps();
            grantIfItHelps(handoff, withinKbps, ports);
            // The room grows if that has opened a reserved group.
            withinKbps = traffic.loadKbps() == loadKbps ? withinKbps : handoffRoomKbps(nowUs);
        }
    }

    private void noteCut(long budgetBeforeKbps, long nowUs) {
        if (ledger.budgetKbps() < budgetBeforeKbps) {
            uncutKbps = budgetBeforeKbps;
            uncutUntilUs = nowUs + plane.handoffUs();
        }
    }

    /** What neither groups nor handoffs take, and no planned cut is about to. */
    long spareKbps(long nowUs) {
        return Math.max(0, Math.min(ledger.budgetKbps(), handoffRoomKbps(nowUs)) - traffic.loadKbps());
    }

    /** Only the moves that fit a planned cut get the room that it will take away, so that later ones cannot run into its start. */
    private long handoffRoomKbps(long nowUs) {
        long budgetKbps = Math.max(ledger.budgetKbps(), nowUs < uncutUntilUs ? uncutKbps : 0);
        return roomKbps() - Math.max(0, limitKbps() - budgetKbps);
    }

    private void grantIfItHelps(Handoff handoff, long withinKbps, PortLoads ports) {
        int slot = ledger.slotOf(handoff.viewer());
        long group = handoff.group();
        if (slot == Ledger.NONE
                || ledger.channel(slot) != GroupKey.channel(group)
                || ledger.kbps(slot) == GroupKey.kbps(group)
                || ledger.kbps(slot) == 0
                // The viewer's own link is the bottleneck, and two streams would only harm it.
                || ledger.reason(slot) == Reason.OWN_LINK
                || ledger.reason(slot) == Reason.SHARED_PORT
                || ledger.reason(slot) == Reason.LOSS
                || ledger.reason(slot) == Reason.TRIAL) {
            return;
        }
        if (traffic.loadKbps() + (traffic.carries(group) ? 0 : costKbps(group)) <= withinKbps && ports.admit(handoff)) {
            handoffs.begin(handoff);
            traffic.setCarried(group, true);
        }
    }

    private int costKbps(long group) {
        return ledger.groups().charges().costKbps(GroupKey.channel(group), GroupKey.kbps(group));
    }

    /** Ends handoffs, oldest first, until the load fits. Ending one from a reserved group would free nothing. */
    private void makeRoom(LongList changed, long nowUs) {
        long roomKbps = handoffRoomKbps(nowUs);
        if (traffic.loadKbps() <= roomKbps) {
            return;
        }
        for (Handoff handoff : handoffs.all()) {
            if (traffic.loadKbps() > roomKbps
                    && costKbps(handoff.group()) > 0
                    && GroupKey.find(ledger, handoff.group()) == Ledger.NONE) {
                end(handoff, changed);
            }
        }
    }

    private void end(Handoff handoff, LongList changed) {
        handoffs.end(handoff);
        recount(handoff.group());
        changed.add(handoff.viewer());
    }

    private void recountAll() {
        for (long group : traffic.unsortedGroups()) {
            recount(group);
        }
        Groups groups = ledger.groups();
        for (int group = 0; group < groups.limit(); group++) {
            if (groups.isOpen(group)) {
                traffic.setCarried(GroupKey.ofSlot(ledger, groups.firstMember(group)), true);
            }
        }
    }

    private void recount(long group) {
        traffic.setCarried(group, GroupKey.find(ledger, group) != Ledger.NONE || handoffs.leavers(group) > 0);
    }
}
