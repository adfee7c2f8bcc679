package tv.tiercast.checker.replay;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The cuts that a forwarder may have saved in its last moment, which neither a watcher nor the controllers got. */
final class UnseenCuts {
    /** The links that were cut, and those above them that may have lacked room for their lower tiers. */
    private final BitSet shortLinks = new BitSet();

    /** Those on which a branch's lower tier may have been a group too many. */
    private final Set<Integer> crowdedChannels = new HashSet<>();

    UnseenCuts(ReplayedSite site, CommitFeed commits, Decision decision) {
        ByLink opening = commits.budgetsAfter(decision);
        long[] addedKbps = new long[opening.links()];
        for (ReplayedLink link : site.links()) {
            link.caps().stream()
                    .filter(cap -> cap.kbps() < link.assignedKbps()
                            && cap.kbps() != opening.kbps(link.number()) // the opening is judged by that one itself
                            && cap.fromUs() <= commits.acceptedUs()
                            && cap.untilUs() >= commits.undatedAfterUs()
                            && cap.untilUs() <= commits.acceptedUs() + ReplayedSite.SETTLE_US)
                    .mapToLong(Cap::kbps)
                    .max()
                    .ifPresent(kbps -> {
                        shortLinks.set(link.number());
                        site.above(link.number()).forEach(above -> addedKbps[above] += kbps);
                    });
        }
        for (ReplayedLink link : site.links()) {
            long mostKbps = link.assignedKbps() + addedKbps[link.number()];
            if (addedKbps[link.number()] > 0
                    && (mostKbps > link.budgetKbps()
                            || link.wasCappedAt(mostKbps - 1, commits.undatedAfterUs(), commits.acceptedUs()))) {
                shortLinks.set(link.number());
            }
        }
        Catalog catalog = commits.catalog();
        site.table().viewers().stream()
                .filter(viewer -> viewer.isBehindAny(shortLinks::get))
                .map(viewer -> viewer.committed().channel())
                .distinct()
                .filter(channel -> catalog == null || isCrowded(channel, decision.getSnapshot(), catalog))
                .forEach(crowdedChannels::add);
    }

    boolean isEmpty() {
        return shortLinks.isEmpty();
    }

    boolean mayHaveLowered(ReplayedViewer viewer) {
        return viewer.isBehindAny(shortLinks::get)
                || crowdedChannels.contains(viewer.committed().channel());
    }

    /** Whether the opening has as many groups of the channel as it may. */
    private static boolean isCrowded(int channel, SiteSnapshot opening, Catalog catalog) {
        return IntStream.range(0, opening.getViewerCount())
                        .filter(row -> opening.getChannel(row) == channel && opening.getKbps(row) > 0)
                        .map(opening::getKbps)
                        .distinct()
                        .count()
                >= catalog.maxGroups();
    }
}
