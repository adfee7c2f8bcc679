package tv.tiercast.checker.replay;

import static tv.tiercast.checker.replay.Branches.UPLINK;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/** A site's viewers and the groups that its forwarder delivers to them. */
public final class ReplayedTable {
    private final Long2ObjectOpenHashMap<ReplayedViewer> byId = new Long2ObjectOpenHashMap<>();
    private final List<ReplayedViewer> viewers = new ArrayList<>();
    private final Branches branches;

    // By link.
    private final Load[] assigned;
    private final Load[] withHandoffs;

    private long version;
    private long fallbackNumber;

    /** The version beneath the early cuts with which the table ends, if it does. */
    private long uncutVersion;

    private ByLink budgets;
    private SiteTiers tiers = SiteTiers.getDefaultInstance();
    private final UnreadSpans unread;

    ReplayedTable(UnreadSpans unread, Branches branches) {
        this.unread = unread;
        this.branches = branches;
        this.budgets = branches.budgets(0, Map.of());
        this.assigned = Stream.generate(Load::new).limit(budgets.links()).toArray(Load[]::new);
        this.withHandoffs = Stream.generate(Load::new).limit(budgets.links()).toArray(Load[]::new);
    }

    /** Everyone ever seen at the site, members or not. */
    public List<ReplayedViewer> viewers() {
        return viewers;
    }

    public ReplayedViewer viewer(long id) {
        ReplayedViewer viewer = byId.get(id);
        if (viewer == null) {
            viewer = new ReplayedViewer(id, unread);
            byId.put(id, viewer);
            viewers.add(viewer);
        }
        return viewer;
    }

    public long version() {
        return version;
    }

    /** 0 unless a fallback stands. The places and the budget are then the fallback's, and the version stays the ledger's. */
    public long fallbackNumber() {
        return fallbackNumber;
    }

    /** The highest that an assignment can have. */
    public long number() {
        return Math.max(version, fallbackNumber);
    }

    /** Whether a delivery lacks something of this table. Only a version above a fallback's number ends it. */
    boolean isAheadOf(Delivery delivery) {
        return delivery.getVersion() < version
                || (delivery.getVersion() <= fallbackNumber && delivery.getFallbackNumber() < fallbackNumber);
    }

    public long budgetKbps() {
        return budgets.kbps(UPLINK);
    }

    public ByLink budgets() {
        return budgets;
    }

    SiteTiers tiers() {
        return tiers;
    }

    /** What the table charges for the groups that viewers are assigned to or that are reserved, each once. */
    public long assignedKbps() {
        return assignedKbps(UPLINK, tiers);
    }

    public long assignedKbps(int link, SiteTiers charged) {
        long kbps = assigned[link].kbps + reservedBesideKbps(link, assigned[link]);
        for (TierCharge charge : charged.getChargesList()) {
            kbps += assigned[link].has(charge.getChannel(), charge.getKbps())
                            || reservedOn(link).stream()
                                    .anyMatch(tier -> tier.getChannel() == charge.getChannel()
                                            && tier.getKbps() == charge.getKbps())
                    ? charge.getChargedKbps() - charge.getKbps()
                    : 0;
        }
        return kbps;
    }

    /** The declared rates of those groups, and of any that only handoffs keep open. */
    public long loadKbps() {
        return loadKbps(UPLINK);
    }

    public long loadKbps(int link) {
        return withHandoffs[link].kbps;
    }

    /** The rates of the reserved groups that nobody receives. */
    public long idleKbps(int link) {
        return reservedBesideKbps(link, withHandoffs[link]);
    }

    private List<ReservedTier> reservedOn(int link) {
        return link == UPLINK ? tiers.getReservedList() : List.of();
    }

    private long reservedBesideKbps(int link, Load load) {
        long kbps = 0;
        for (ReservedTier tier : reservedOn(link)) {
            kbps += load.has(tier.getChannel(), tier.getKbps()) ? 0 : tier.getKbps();
        }
        return kbps;
    }

    /** Those groups, each as its channel << 32 | its rate. */
    public LongSet groups() {
        return LongOpenHashSet.toSet(withHandoffs[UPLINK].membersByGroup.long2IntEntrySet().stream()
                .filter(group -> group.getIntValue() > 0)
                .mapToLong(Long2IntMap.Entry::getLongKey));
    }

    /** Whether nothing that the controllers must have stored has been delivered since the last early cut. */
    public boolean endsWithEarlyCut() {
        return uncutVersion < version;
    }

    void advance(DeliveryStep step) {
        Delivery delivery = step.delivery();
        uncutVersion = delivery.getVersion() == version || step.cutEarly() ? uncutVersion : delivery.getVersion();
        version = delivery.getVersion();
        fallbackNumber = delivery.getFallbackNumber();
        budgets = branches.budgets(delivery.getBudgetKbps(), delivery.getLinkBudgetKbpsMap());
        tiers = delivery.getTiers();
    }

    /** Puts those that fell back where the ledger has them. One that was first seen on its channel fallen stays. */
    void dropFallback(long atUs) {
        dropAfter(version, atUs);
    }

    /** The same for the early cuts with which the table ends, and any fallback over them. */
    void dropEarlyCuts(long atUs) {
        dropAfter(uncutVersion, atUs);
        uncutVersion = version;
    }

    private void dropAfter(long keptVersion, long atUs) {
        fallbackNumber = 0;
        for (ReplayedViewer viewer : viewers) {
            if (viewer.place().number() > keptVersion) {
                viewer.delivered().stream()
                        .filter(place -> place.number() <= keptVersion)
                        .reduce((first, second) -> second)
                        .filter(place -> place.channel() == viewer.place().channel())
                        .ifPresent(place -> putBack(viewer, place, atUs));
            }
        }
    }

    private void putBack(ReplayedViewer viewer, Place earlier, long atUs) {
        Place again = new Place(earlier.number(), earlier.channel(), earlier.kbps(), earlier.reason(), atUs);
        place(viewer, again, 0);
    }

    void place(ReplayedViewer viewer, Place next, int handoffKbps) {
        count(viewer, -1);
        viewer.hold(next, handoffKbps);
        count(viewer, 1);
    }

    private void count(ReplayedViewer viewer, int members) {
        Place place = viewer.place();
        for (int link : viewer.way()) {
            assigned[link].add(place.channel(), place.kbps(), members);
            withHandoffs[link].add(place.channel(), place.kbps(), members);
            withHandoffs[link].add(place.channel(), viewer.handoffKbps(), members);
        }
    }

    private static final class Load {
        final Long2IntOpenHashMap membersByGroup = new Long2IntOpenHashMap();
        long kbps;

        boolean has(int channel, int rateKbps) {
            return membersByGroup.get((long) channel << 32 | rateKbps) > 0;
        }

        void add(int channel, int rateKbps, int members) {
            if (rateKbps != 0) {
                int before = membersByGroup.addTo((long) channel << 32 | rateKbps, members);
                kbps += (long) rateKbps * (Integer.signum(before + members) - Integer.signum(before));
            }
        }
    }
}
