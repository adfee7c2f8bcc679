package tv.tiercast.checker.rules;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/**
 * A group that brings nothing is as good as none. So the ledger must soon list the dead tiers, and keep viewers off them. It
 * must also charge a stream what it really brings. The other rules take its word for both, so it may list nothing else.
 */
final class TierRule implements PromiseRule {
    private final ReplayedSite site;
    private final Set<DeadTier> everStopped = new HashSet<>();
    private final Set<TierCharge> everBrought = new HashSet<>();
    private @Nullable Catalog planned;
    private @Nullable SiteTiers real;
    private long realSinceUs;

    TierRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onEncoders(SiteTiers tiers, long atUs) {
        real = tiers;
        everStopped.addAll(tiers.getDeadList());
        everBrought.addAll(tiers.getChargesList());
        realSinceUs = atUs;
    }

    @Override
    public void onCommit(Commit commit) {
        Catalog catalog = commit.catalog();
        if (catalog != null
                && !catalog.tiers().equals(SiteTiers.getDefaultInstance())
                && commit.kind() != Commit.Kind.FALLBACK) {
            if (Objects.equals(catalog, planned)) {
                commit.placements().forEach(move -> check(move.viewer(), catalog, commit));
            } else {
                checkListed(catalog.tiers(), commit.acceptedUs());
                site.table().viewers().forEach(viewer -> check(viewer, catalog, commit));
            }
        }
        planned = catalog;
    }

    @Override
    public void onTime(long atUs) {
        long fromUs = atUs - ReplayedSite.SETTLE_US;
        if (real == null
                || planned == null
                || realSinceUs > fromUs
                || !site.watched(fromUs, fromUs)
                || !site.isInSight(atUs)
                || !site.outages().calm(fromUs, atUs)) {
            return;
        }
        if (real.getChargesCount() > 0) {
            checkRealLoad(real, atUs);
        }
        site.judge(Check.ENCODERS);
        if (!planned.tiers().toBuilder()
                .clearDisabled()
                .clearFavoured()
                .clearReserved()
                .build()
                .equals(real)) {
            site.report(
                    Promise.NEVER_DROPPED,
                    null,
                    atUs,
                    "the ledger does not say what the encoders have done for 5 s: it lists "
                            + planned.tiers().getDeadCount() + " dead tiers, and " + real.getDeadCount()
                            + " have stopped");
            real = null;
        }
    }

    private void checkRealLoad(SiteTiers streams, long atUs) {
        site.judge(Check.CHARGED_LOAD);
        for (ReplayedLink link : site.links()) {
            long kbps = site.table().assignedKbps(link.number(), streams);
            if (kbps > link.budgetKbps()) {
                site.report(
                        Promise.BUDGET,
                        null,
                        atUs,
                        link.heading() + "its groups really bring " + kbps + " kbit/s, over a budget of "
                                + link.budgetKbps());
            }
        }
    }

    /** No scenario disables a tier. */
    private void checkListed(SiteTiers listed, long atUs) {
        if (!everStopped.containsAll(listed.getDeadList()) || listed.getDisabledCount() > 0) {
            site.report(
                    Promise.PRIORITY, null, atUs, "the ledger withholds a tier that was neither stopped nor disabled");
        }
        if (!everBrought.containsAll(listed.getChargesList())) {
            site.report(Promise.PRIORITY, null, atUs, "the ledger charges a rate that the stream never brought");
        }
    }

    private void check(ReplayedViewer viewer, Catalog catalog, Commit commit) {
        Place place = viewer.committed();
        site.judge(Check.UNAVAILABLE_TIER);
        if (catalog.isUnavailable(place.channel(), place.kbps())
                && !catalog.menu(place.channel(), viewer.device()).offers(place.kbps())) {
            site.report(
                    Promise.NEVER_DROPPED,
                    viewer,
                    commit.acceptedUs(),
                    "it is committed to " + place + ", which the ledger lists as unavailable");
        }
    }
}
