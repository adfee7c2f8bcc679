package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The viewers whose tickets name one port, or one inside it. This works out how much of it the others
 * must surely have left to one of them.
 */
public final class LineMates {
    /** Of a viewer with a line of its own. */
    public static final int ALL = Integer.MAX_VALUE;

    /** Raises stop short of a port's rate, but tiers are kept up to all of it. */
    public enum Purpose {
        KEEP(1),
        RISE(0.95);

        private final double ratedShare;

        Purpose(double ratedShare) {
            this.ratedShare = ratedShare;
        }
    }

    /** A division may be this much older than the record that it leads to. */
    private static final long DIVIDED_US = 1_000_000;

    private static final long WINDOW_US = 5_000_000;

    // A shared line whose reports differ by more than the first needs more headroom in proportion, up to the second.
    private static final double STEADY_SWING = 1.15;
    private static final double MOST_EXTRA_HEADROOM = 1.5;

    private final List<ReplayedViewer> members = new ArrayList<>(2);
    private final Map<Catalog, IntSummaryStatistics> ratesByCatalog = new HashMap<>(2);
    private final ReplayedSite site;
    private final String port;
    private final boolean named;

    /** Screens that have {@code named} the same port are held to their reports. All that are in or inside one are held to its rate. */
    LineMates(ReplayedSite site, String port, boolean named) {
        this.site = site;
        this.port = port;
        this.named = named;
    }

    public String port() {
        return port;
    }

    public List<ReplayedViewer> screens() {
        return members;
    }

    /** The highest rate that a catalog which may be in use declares for it, or {@link #ALL}. */
    public int ratedKbps(long atUs) {
        return site.catalogsBy(atUs).stream()
                .map(this::ratesIn)
                .mapToInt(rates -> rates.getCount() == 0 ? ALL : rates.getMax())
                .max()
                .orElse(ALL);
    }

    /** The most that it can have been taken to carry between these times. */
    public int mostKbps(long fromUs, long untilUs) {
        int reportedKbps = 0;
        for (ReplayedViewer mate : members) {
            LinkBounds link = mate.link().between(fromUs, untilUs);
            reportedKbps = Math.max(reportedKbps, link.paced() || !named ? ALL : link.mostKbps());
        }
        int mostKbps = 0;
        for (Catalog catalog : site.catalogsBy(untilUs)) {
            IntSummaryStatistics rates = ratesIn(catalog);
            mostKbps = Math.max(mostKbps, rates.getCount() == 0 ? reportedKbps : rates.getMax());
        }
        return mostKbps;
    }

    /** The groups of these places, each once. */
    public long loadKbps(Function<ReplayedViewer, Place> placeOf) {
        return members.stream()
                .map(placeOf)
                .map(place -> List.of(place.channel(), place.kbps()))
                .distinct()
                .mapToLong(group -> group.get(1))
                .sum();
    }

    /** Whether it can limit a screen: it has a rate, or several screens name it. */
    public boolean isLimited(long atUs) {
        return mayHaveRate(atUs) || (named && members.size() > 1);
    }

    /** Whether its rate, or a higher priority's fresh reports, can have lowered a screen that sent none. */
    boolean canLowerUnmeasured(ReplayedViewer viewer, long fromUs, long untilUs) {
        return mayHaveRate(untilUs)
                || (named
                        && above(viewer)
                                .anyMatch(mate ->
                                        mate.link().between(fromUs, untilUs).mayBeMeasured()));
    }

    private boolean mayHaveRate(long atUs) {
        return site.catalogsBy(atUs).stream()
                .anyMatch(catalog -> ratesIn(catalog).getCount() > 0);
    }

    private Stream<ReplayedViewer> above(ReplayedViewer viewer) {
        return members.stream().filter(mate -> mate.priority() < viewer.priority());
    }

    void add(ReplayedViewer viewer) {
        members.add(viewer);
    }

    /** It has a right to the tier of its goal by its priority, and to a dearer one only out of an equal part of the rest. */
    int shareKbps(ReplayedViewer viewer, Purpose purpose, long fromUs, long untilUs) {
        int leftKbps = leftKbps(viewer, purpose, fromUs, untilUs, true);
        if (leftKbps == ALL) {
            return ALL;
        }
        int goalKbps = site.catalogsBy(untilUs).stream()
                .mapToInt(catalog -> catalog.menu(viewer.committed().channel(), viewer.device())
                        .cheapestKbps(catalog.minScore(viewer.priority())))
                .min()
                .orElseThrow();
        int restKbps = leftKbps(viewer, purpose, fromUs, untilUs, false)
                - takenKbps(viewer, fromUs - DIVIDED_US, untilUs, false);
        return Math.min(leftKbps, Math.max(goalKbps, restKbps / members.size()));
    }

    /** With {@code byPriority}, lower priorities count as on their lowest tiers, if their reports allow moving them. */
    int leftKbps(ReplayedViewer viewer, Purpose purpose, long fromUs, long untilUs, boolean byPriority) {
        int ratedKbps = site.catalogsBy(untilUs).stream()
                .mapToInt(catalog -> ratesIn(catalog).getMin())
                .min()
                .orElse(ALL);
        if (!named && ratedKbps == ALL) {
            return ALL;
        }
        long sinceUs = fromUs - DIVIDED_US;
        LinkBounds link = viewer.link().between(sinceUs, untilUs);
        long takenKbps = 0;
        boolean pacedAlike = true;
        int probedKbps = link.probedKbps();
        for (ReplayedViewer mate : members) {
            if (!mate.equals(viewer)) {
                boolean yields =
                        byPriority && mate.priority() > viewer.priority() && canBeMoved(mate, sinceUs, untilUs);
                takenKbps += takenKbps(mate, sinceUs, untilUs, yields);
                LinkBounds mates = mate.link().between(sinceUs, untilUs);
                pacedAlike &= mates.paced();
                probedKbps = Math.min(probedKbps, mates.probedKbps());
            }
        }
        if (ratedKbps != ALL) {
            return (int) Math.max(0, ratedKbps * purpose.ratedShare - takenKbps);
        }
        if (link.missedAll() && !pacedAlike) {
            // The line may then be what the higher priorities report. Paced ones report no rate.
            link = above(viewer)
                    .map(mate -> mate.link().between(sinceUs, untilUs))
                    .map(link::besideMate)
                    .reduce(LinkBounds::widen)
                    .orElse(link);
        }
        if (takenKbps > 0 && link.paced() && pacedAlike && probedKbps != ALL) {
            return (int) Math.max(0, probedKbps / LinkBounds.THIN_HEADROOM / MOST_EXTRA_HEADROOM - takenKbps);
        }
        if (takenKbps == 0 || link.paced()) {
            // A paced viewer's own loss shows an overflow, but only others can say what it has a share of.
            return takenKbps == 0 || pacedAlike ? ALL : 0;
        }
        double swing = link.mostKbps() / Math.max(1.0, link.leastKbps()) / STEADY_SWING;
        return (int) Math.max(0, link.sureKbps() / Math.max(1, Math.min(MOST_EXTRA_HEADROOM, swing)) - takenKbps);
    }

    private IntSummaryStatistics ratesIn(Catalog catalog) {
        return ratesByCatalog.computeIfAbsent(
                catalog,
                unused -> named
                        ? new IntSummaryStatistics()
                        : catalog.portKbps(port).summaryStatistics());
    }

    private boolean canBeMoved(ReplayedViewer mate, long fromUs, long untilUs) {
        return (ratedKbps(untilUs) != ALL
                        || mate.link().between(fromUs, untilUs).missed() == 0)
                && mate.memberSinceUs() <= fromUs - WINDOW_US
                && site.outages().reportsReachedPlanner(fromUs, untilUs);
    }

    private int takenKbps(ReplayedViewer mate, long fromUs, long untilUs, boolean yields) {
        List<Catalog> catalogs = site.catalogsBy(untilUs);
        if (mate.hadRequestOpen(fromUs, untilUs)) {
            return catalogs.stream().mapToInt(Catalog::highestKbps).max().orElseThrow();
        }
        int mostKbps = 0;
        for (Place place : mate.placesSince(fromUs)) {
            for (Catalog catalog : catalogs) {
                PlayableTiers tiers = catalog.menu(place.channel(), mate.device());
                int wantedKbps = Math.max(place.kbps(), tiers.cheapestKbps(catalog.minScore(mate.priority())));
                mostKbps = Math.max(mostKbps, yields ? tiers.lowestKbps() : wantedKbps);
            }
        }
        return mostKbps;
    }
}
