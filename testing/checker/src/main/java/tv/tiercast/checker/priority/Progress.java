package tv.tiercast.checker.priority;

import java.util.List;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * Once a site's inputs and the links of a way have been steady for the longest hold, nobody there is passed over, and at most 1% is unspent while
 * someone could use it. None of the excuses of {@link Raising} applies: no hold, no claim and no kept room lasts so long.
 */
final class Progress {
    private static final long LOOK_US = 5_000_000;

    /** A budget that stays within this share of itself is steady. */
    static final double WOBBLE = 0.01;

    private final ReplayedSite site;
    private final Ceilings ceilings;
    private final List<Spell> spells;
    private long lookedUs = Long.MIN_VALUE / 2;

    /** The time for which a link's budget has been steady. */
    private static final class Spell {
        long sinceUs;
        long leastKbps;
        long mostKbps;

        /** The highest budget before it, back to the last spell that outlasted the longest hold. */
        long earlierKbps;

        Spell(long kbps) {
            leastKbps = kbps;
            mostKbps = kbps;
        }

        void follow(long kbps, boolean disturbed, long atUs) {
            leastKbps = Math.min(leastKbps, kbps);
            mostKbps = Math.max(mostKbps, kbps);
            if (disturbed || leastKbps < (1 - WOBBLE) * mostKbps) {
                earlierKbps = Math.max(mostKbps, isLongAt(atUs) ? 0 : earlierKbps);
                sinceUs = atUs;
                leastKbps = kbps;
                mostKbps = kbps;
            }
        }

        boolean isLongAt(long atUs) {
            return atUs - StatedHold.LONGEST_WAIT_US >= sinceUs;
        }
    }

    Progress(ReplayedSite site, Ceilings ceilings) {
        this.site = site;
        this.ceilings = ceilings;
        this.spells =
                site.links().stream().map(link -> new Spell(link.budgetKbps())).toList();
    }

    /** Every request is an input of the uplink, and so of all. */
    void onCommit(Commit commit, boolean sameCatalog) {
        boolean disturbed = !sameCatalog
                || !commit.refusals().isEmpty()
                || commit.placements().stream().anyMatch(Progress::followsAnInput);
        for (int link = 0; link < spells.size(); link++) {
            spells.get(link)
                    .follow(commit.budgets().kbps(link), disturbed && link == Branches.UPLINK, commit.acceptedUs());
        }
    }

    /** What each link has had all along, less the most that its restless branches may have taken of that. */
    private ByLink surelyThere(long atUs) {
        long[] kbps = spells.stream().mapToLong(spell -> spell.leastKbps).toArray();
        for (int link = 0; link < kbps.length; link++) {
            Spell spell = spells.get(link);
            if (!spell.isLongAt(atUs)) {
                site.above(link).forEach(above -> kbps[above] -= Math.max(spell.earlierKbps, spell.mostKbps));
            }
        }
        return ByLink.of(kbps.length, link -> kbps[link]);
    }

    private static boolean followsAnInput(Placement placement) {
        return !placement.isMove()
                || (placement.to().isForLink()
                        && placement.to().kbps() < placement.from().kbps());
    }

    void check(Occupancy occupancy, long atUs) {
        long fromUs = atUs - StatedHold.LONGEST_WAIT_US;
        Spell uplink = spells.get(Branches.UPLINK);
        if (!uplink.isLongAt(atUs) || atUs < lookedUs + LOOK_US) {
            return;
        }
        lookedUs = atUs;
        if (!site.outages().calm(fromUs, atUs) || !site.watched(fromUs, atUs - ReplayedSite.SETTLE_US)) {
            return;
        }
        site.judge(Check.STEADY_STATE);
        PassedOver state = new PassedOver(occupancy, surelyThere(atUs)).holdingBackIfSpent();
        for (ReplayedViewer viewer : site.table().viewers()) {
            int kbps = state.isShort(viewer)
                            && !viewer.isBehindAny(link -> !spells.get(link).isLongAt(atUs))
                    ? state.tierKbps(viewer, ceilings.toRise(viewer, fromUs, atUs))
                    : 0;
            if (kbps != 0) {
                site.report(
                        Promise.PRIORITY,
                        viewer,
                        atUs,
                        "at priority " + viewer.priority() + " it was left at " + viewer.committed()
                                + ", though it could have had " + kbps + " and nothing had changed for "
                                + (atUs - uplink.sinceUs) / 1_000_000 + " s, " + state.describeLoad(viewer));
                return;
            }
        }
    }
}
