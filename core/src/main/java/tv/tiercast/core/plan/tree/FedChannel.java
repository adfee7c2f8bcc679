package tv.tiercast.core.plan.tree;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/** A watched channel in a {@link TreePlan}, with its feeds from the uplink down. */
final class FedChannel {
    final Ladder ladder;
    final LinkFeed uplink;

    /** By their {@link Copies copies}. */
    final Map<Long, SharedStream> streams = new LinkedHashMap<>(0);

    /** Equal only while all its viewers are on the same tiers. */
    long version;

    /** How often {@link TreeRaising} has listed its steps. Only the last list counts. */
    int listing;

    /** The version at which all its viewers are where the ledger has them, if there is one. */
    private long readVersion = Long.MIN_VALUE;

    private int owedLevels;
    private long owedVersion;

    // A reserved tier costs the uplink nothing, and the links below it as much as any other.
    private final int[] uplinkKbps;
    private final int[] linkKbps;

    FedChannel(Ladder ladder) {
        this.ladder = ladder;
        uplinkKbps = new int[ladder.size()];
        linkKbps = new int[ladder.size()];
        for (int tier = 0; tier < ladder.size(); tier++) {
            uplinkKbps[tier] = ladder.costKbps(tier);
            linkKbps[tier] = ladder.broughtKbps(ladder.kbps(tier));
        }
        uplink = new LinkFeed(this, LinkTree.UPLINK, Copies.MULTICAST, null);
    }

    /** Null unless the copy is a shared one. */
    @Nullable
    SharedStream streamOf(long copy) {
        return Copies.isShared(copy) ? streams.computeIfAbsent(copy, unused -> new SharedStream()) : null;
    }

    /** Its cohorts have just been read from the ledger. */
    void noteRead() {
        boolean anyMoved = false;
        for (TreeCohort cohort : uplink.behind) {
            anyMoved |= cohort.isMoved();
        }
        readVersion = anyMoved ? Long.MIN_VALUE : version;
    }

    /** Whether it may differ from the ledger. */
    boolean isTouched() {
        return version != readVersion;
    }

    /** Whether anyone lacks, at this level, a picture or what it is entitled to. */
    boolean owes(int level) {
        if (owedVersion != version) {
            owedVersion = version;
            owedLevels = 0;
            for (TreeCohort cohort : uplink.behind) {
                if (cohort.tier == Preference.PARKED) {
                    owedLevels |= 1 << Levels.parking(cohort.rank);
                } else if (cohort.tier != cohort.entitled) {
                    owedLevels |= 1 << Levels.shortfall(cohort.rank);
                }
            }
        }
        return (owedLevels >> level & 1) != 0;
    }

    /** By tier. */
    int[] costsKbps(int link) {
        return link == LinkTree.UPLINK ? uplinkKbps : linkKbps;
    }
}
