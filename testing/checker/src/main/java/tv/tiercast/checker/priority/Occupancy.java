package tv.tiercast.checker.priority;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * What a site's committed ledger would cost one link under each {@link Squeeze}. A sum is brought up to date only when it is
 * asked for, and only for the channels that have changed, so a question costs one channel and not the site.
 */
final class Occupancy {
    /** Above any budget, yet small enough to add up over all channels. */
    static final long DEAREST_CHANNEL_KBPS = 1L << 44;

    private static final class Sum {
        final List<Entry> stale = new ArrayList<>();
        long kbps;
    }

    private static final class Entry {
        final ChannelViewers audience;

        /** By squeeze; made when it is first needed, since most sites are never squeezed. */
        long @Nullable [] countedKbps;

        int staleBits;

        Entry(ChannelViewers audience) {
            this.audience = audience;
        }
    }

    private final Catalog catalog;
    private final Function<ReplayedViewer, Place> places;
    private final Int2ObjectOpenHashMap<Entry> channels = new Int2ObjectOpenHashMap<>();
    private final @Nullable Sum[] sums = new Sum[Squeeze.COUNT];
    private final int link;

    /** Those of all the site's links, which count together. */
    private final List<Occupancy> all;

    /** Null at a site with only an uplink. */
    private final @Nullable GivingWay tree;

    private int askedBits;

    /**
     * The uplink's.
     *
     * @param places where the viewers that will be counted are: in the ledger, or in what is delivered
     */
    Occupancy(Catalog catalog, int links, Function<ReplayedViewer, Place> places) {
        this(catalog, places, new ArrayList<>(links), links == 1 ? null : new GivingWay(catalog, links));
        all.add(this);
        while (all.size() < links) {
            all.add(new Occupancy(catalog, places, all, tree));
        }
    }

    private Occupancy(
            Catalog catalog, Function<ReplayedViewer, Place> places, List<Occupancy> all, @Nullable GivingWay tree) {
        this.catalog = catalog;
        this.places = places;
        this.link = all.size();
        this.all = all;
        this.tree = tree;
    }

    int link() {
        return link;
    }

    Occupancy on(int otherLink) {
        return all.get(otherLink);
    }

    /** What each link carries. */
    ByLink loads() {
        return ByLink.of(all.size(), each -> on(each).costKbps(Squeeze.NOBODY));
    }

    /** Whether there is one plan for all links in which the viewer has that tier. An uplink alone needs none. */
    boolean fitsTree(Squeeze squeeze, ReplayedViewer viewer, int channel, int kbps, IntToLongFunction limitKbps) {
        return tree == null || tree.fits(viewer, placeOf(viewer), channel, kbps, squeeze, limitKbps);
    }

    int groupKbps(int channel, int kbps) {
        return catalog.costKbps(link, channel, kbps);
    }

    Place placeOf(ReplayedViewer viewer) {
        return places.apply(viewer);
    }

    int priorityOf(ReplayedViewer viewer) {
        return catalog.priority(viewer, placeOf(viewer).channel());
    }

    int priorityOf(Placement placement) {
        return catalog.priority(placement.viewer(), placement.to().channel());
    }

    Catalog catalog() {
        return catalog;
    }

    PlayableTiers menu(ReplayedViewer viewer, int channel) {
        return catalog.menu(channel, viewer.device());
    }

    void move(ReplayedViewer viewer, Place from, Place to) {
        count(viewer, from, -1);
        count(viewer, to, 1);
    }

    void count(ReplayedViewer viewer, Place place, int viewers) {
        for (int each : viewer.way()) {
            on(each).countHere(viewer, place, viewers);
        }
        if (tree != null && place.kbps() != 0) {
            tree.count(viewer, place, viewers);
        }
    }

    private void countHere(ReplayedViewer viewer, Place place, int viewers) {
        if (place.kbps() == 0) {
            return;
        }
        Entry entry = entry(place.channel());
        entry.audience.count(
                catalog.priority(viewer, place.channel()), place.kbps(), menu(viewer, place.channel()), viewers);
        for (int bits = askedBits & ~entry.staleBits; bits != 0; bits &= bits - 1) {
            sum(Integer.numberOfTrailingZeros(bits)).stale.add(entry);
        }
        entry.staleBits = askedBits;
    }

    long costKbps(Squeeze squeeze) {
        int index = squeeze.index();
        Sum sum = sum(index);
        if ((askedBits & 1 << index) == 0) {
            askedBits |= 1 << index;
            sum.stale.addAll(channels.values());
        }
        for (Entry entry : sum.stale) {
            long[] counted = entry.countedKbps == null ? new long[Squeeze.COUNT] : entry.countedKbps;
            long kbps = Math.min(DEAREST_CHANNEL_KBPS, entry.audience.costKbps(squeeze, 0, catalog.maxGroups()));
            sum.kbps += kbps - counted[index];
            counted[index] = kbps;
            entry.countedKbps = counted;
            entry.staleBits &= ~(1 << index);
        }
        sum.stale.clear();
        return sum.kbps + (link == Branches.UPLINK ? catalog.reservedKbps() : 0);
    }

    /** The cost of all channels but one. */
    long costBesideKbps(Squeeze squeeze, int channel) {
        long kbps = costKbps(squeeze);
        long[] counted = entry(channel).countedKbps;
        return counted == null ? kbps : kbps - counted[squeeze.index()];
    }

    /** The cost if this viewer, who is behind the link, gave up its place for that tier, and the others were squeezed. */
    long costWithKbps(Squeeze squeeze, ReplayedViewer viewer, int channel, int kbps) {
        return costWithKbps(squeeze, viewer, channel, kbps, catalog.maxGroups());
    }

    long costWithKbps(Squeeze squeeze, ReplayedViewer viewer, int channel, int kbps, int maxGroups) {
        countHere(viewer, placeOf(viewer), -1);
        long costKbps =
                costBesideKbps(squeeze, channel) + entry(channel).audience.costKbps(squeeze, kbps, maxGroups);
        countHere(viewer, placeOf(viewer), 1);
        return costKbps;
    }

    /** Asks a question of the site as it would be if these viewers had stayed where they were. */
    long without(List<Placement> placements, LongSupplier question) {
        placements.forEach(placement -> move(placement.viewer(), placement.to(), placement.from()));
        long answer = question.getAsLong();
        placements.forEach(placement -> move(placement.viewer(), placement.from(), placement.to()));
        return answer;
    }

    private Entry entry(int channel) {
        Entry entry = channels.get(channel);
        if (entry == null) {
            entry = new Entry(new ChannelViewers(kbps -> groupKbps(channel, kbps)));
            channels.put(channel, entry);
        }
        return entry;
    }

    private Sum sum(int index) {
        Sum sum = sums[index];
        if (sum == null) {
            sum = new Sum();
            sums[index] = sum;
        }
        return sum;
    }
}
