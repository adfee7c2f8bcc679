package tv.tiercast.checker.priority;

import static tv.tiercast.checker.replay.PlayableTiers.SCORE_TOLERANCE;

import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * The definition. A viewer is passed over when it is below its goal or parked, and it alone could have a better place,
 * within the budget and {@code max_groups}, if only lower priorities were lowered and free uplink were used.
 * What fits is asked of the whole tree, and what things cost of the {@code occupancy}'s link.
 *
 * @param holdsBack the links on which the last 1% does not count as free
 */
record PassedOver(Occupancy occupancy, ByLink budgets, IntPredicate holdsBack) {
    /** A site may leave 1% of its budget unspent, rather than raise a viewer or fit a cut exactly. */
    private static final double USABLE_SHARE = 0.99;

    /** A filter rounds loss to a factor of two, so it may plan with this many times what was reported. */
    static final double LOSS_ROUNDING = 1.5;

    PassedOver(Occupancy occupancy, ByLink budgets) {
        this(occupancy, budgets, link -> false);
    }

    PassedOver on(int link) {
        return link == occupancy.link() ? this : new PassedOver(occupancy.on(link), budgets, holdsBack);
    }

    /** The same site, seen from each link that the viewer is behind. */
    Stream<PassedOver> alongWayOf(ReplayedViewer viewer) {
        return viewer.way().stream().map(this::on);
    }

    long budgetKbps() {
        return budgets.kbps(occupancy.link());
    }

    /** The same site, where the last 1% does not count as free for a viewer that has a picture. */
    PassedOver holdingBack() {
        return holdingBack(link -> true);
    }

    PassedOver holdingBack(IntPredicate links) {
        return new PassedOver(occupancy, budgets, links);
    }

    /** The same, but only if no more than that is free. A large step that ends in the last 1% is owed like any other. */
    PassedOver holdingBackIfSpent() {
        ByLink loads = occupancy.loads();
        return new PassedOver(occupancy, budgets, link -> loads.kbps(link) >= on(link).usableKbps());
    }

    /** Whether the viewer is parked, or scores below its priority's minimum even without loss. */
    boolean isShort(ReplayedViewer viewer) {
        Place place = occupancy.placeOf(viewer);
        return place.isMember() && isShort(viewer, occupancy.menu(viewer, place.channel()), place.kbps());
    }

    /** A better tier that the viewer could have, or 0 if it is not passed over. */
    int tierKbps(ReplayedViewer viewer, Ceiling ceiling) {
        return betterKbps(viewer, occupancy.placeOf(viewer).kbps(), ceiling, squeezeFor(viewer));
    }

    /** The tier nearest to its goal that it could have, or 0. A parked viewer is owed only a picture. */
    int bestKbps(ReplayedViewer viewer, Ceiling ceiling) {
        Squeeze squeeze = squeezeFor(viewer);
        int bestKbps = 0;
        int kbps = betterKbps(viewer, occupancy.placeOf(viewer).kbps(), ceiling, squeeze);
        while (kbps != 0) {
            bestKbps = kbps;
            kbps = occupancy.placeOf(viewer).isParked() ? 0 : betterKbps(viewer, kbps, ceiling, squeeze);
        }
        return bestKbps;
    }

    /** Whether the next tier up is within its ceiling, and that tier's rate is not free. */
    boolean lacksUplink(ReplayedViewer viewer, Ceiling ceiling) {
        PlayableTiers menu = occupancy.menu(viewer, occupancy.placeOf(viewer).channel());
        for (int tier = 0; tier < menu.tiers() && menu.kbps(tier) <= ceiling.kbps(); tier++) {
            if (menu.kbps(tier) > occupancy.placeOf(viewer).kbps()) {
                return occupancy.costWithKbps(
                                Squeeze.NOBODY,
                                viewer,
                                occupancy.placeOf(viewer).channel(),
                                menu.kbps(tier),
                                Integer.MAX_VALUE)
                        > budgetKbps();
            }
        }
        return false;
    }

    /** Whether there is uplink for the ceiling's tier, or for one that may be as good, such as a higher one that is open anyway. */
    boolean hasUplinkFor(ReplayedViewer viewer, Ceiling ceiling, Squeeze squeeze) {
        int channel = occupancy.placeOf(viewer).channel();
        PlayableTiers menu = occupancy.menu(viewer, channel);
        for (int tier = 0; tier < menu.tiers(); tier++) {
            int otherKbps = menu.kbps(tier);
            boolean worse = isShort(viewer, menu, otherKbps) && isBetter(menu, ceiling.kbps(), otherKbps, ceiling);
            if (!worse
                    && occupancy.costWithKbps(squeeze, viewer, channel, otherKbps, Integer.MAX_VALUE)
                            <= Math.max(limitKbps(viewer), occupancy.costKbps(Squeeze.NOBODY))) {
                return true;
            }
        }
        return false;
    }

    private int betterKbps(ReplayedViewer viewer, int thanKbps, Ceiling ceiling, Squeeze squeeze) {
        PlayableTiers menu = occupancy.menu(viewer, occupancy.placeOf(viewer).channel());
        for (int tier = 0; tier < menu.tiers() && (tier == 0 || menu.kbps(tier) <= ceiling.kbps()); tier++) {
            int kbps = menu.kbps(tier);
            if (isShort(viewer, menu, thanKbps)
                    && isBetter(menu, kbps, thanKbps, ceiling)
                    && fits(viewer, kbps, squeeze)) {
                return kbps;
            }
        }
        return 0;
    }

    private boolean isShort(ReplayedViewer viewer, PlayableTiers menu, int kbps) {
        return menu.score(kbps, 0) < occupancy.catalog().minScore(occupancy.priorityOf(viewer)) - SCORE_TOLERANCE;
    }

    Squeeze squeezeFor(ReplayedViewer viewer) {
        return occupancy.placeOf(viewer).isParked()
                ? Squeeze.toResume(occupancy.priorityOf(viewer))
                : Squeeze.below(occupancy.priorityOf(viewer));
    }

    boolean fits(ReplayedViewer viewer, int kbps, Squeeze squeeze) {
        int channel = occupancy.placeOf(viewer).channel();
        long limitKbps = limitKbps(viewer);
        return occupancy.costBesideKbps(squeeze, channel) + occupancy.groupKbps(channel, kbps) <= limitKbps
                && occupancy.costWithKbps(squeeze, viewer, channel, kbps) <= limitKbps
                && occupancy.fitsTree(squeeze, viewer, channel, kbps, link -> on(link).limitKbps(viewer));
    }

    private long limitKbps(ReplayedViewer viewer) {
        return occupancy.placeOf(viewer).isParked() || !holdsBack.test(occupancy.link()) ? budgetKbps() : usableKbps();
    }

    long usableKbps() {
        return (long) (budgetKbps() * USABLE_SHARE);
    }

    /** The same site, with some of its budget set aside. */
    PassedOver less(ByLink kept) {
        return under(budgets.with(kept, Math::subtractExact));
    }

    PassedOver under(ByLink others) {
        return new PassedOver(occupancy, others, holdsBack);
    }

    /** From the viewer's own link up. */
    String describeLoad(ReplayedViewer viewer) {
        return alongWayOf(viewer)
                .map(link -> link.occupancy.costKbps(Squeeze.NOBODY) + " kbit/s in use of " + link.budgetKbps())
                .collect(Collectors.joining(", and above that ", "with ", ""));
    }

    /** It must be so for any loss that the site may have planned with, which the two extremes settle. */
    private static boolean isBetter(PlayableTiers menu, int kbps, int thanKbps, Ceiling ceiling) {
        double lossPpm = ceiling.lossPpm() * LOSS_ROUNDING;
        return menu.score(kbps, 0) > menu.score(thanKbps, 0) + SCORE_TOLERANCE
                && menu.score(kbps, lossPpm) > menu.score(thanKbps, lossPpm) + SCORE_TOLERANCE;
    }
}
