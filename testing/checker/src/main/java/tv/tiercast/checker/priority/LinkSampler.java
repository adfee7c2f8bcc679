package tv.tiercast.checker.priority;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.LinkSample;
import tv.tiercast.checker.replay.LinkSample.Lack;
import tv.tiercast.checker.replay.LinkSample.Want;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;

/** Notes each second what a site's shared link keeps from its viewers. That can be judged only beside the link's other sites. */
final class LinkSampler {
    private static final long PERIOD_US = 1_000_000;

    private final ReplayedSite site;
    private final Ceilings ceilings;
    private final boolean behindLink;
    private long sampledUs = Long.MIN_VALUE;

    LinkSampler(ReplayedSite site, Ceilings ceilings) {
        this.site = site;
        this.ceilings = ceilings;
        this.behindLink = site.isBehindLink();
    }

    void sample(PassedOver state, long untilUs) {
        long lastUs = untilUs - Math.floorMod(untilUs, PERIOD_US);
        long firstUs = sampledUs == Long.MIN_VALUE ? lastUs : sampledUs + PERIOD_US;
        for (long atUs = firstUs; behindLink && atUs <= lastUs; atUs += PERIOD_US) {
            sampledUs = atUs;
            site.noteLinkSample(sampleAt(state, atUs));
        }
    }

    private LinkSample sampleAt(PassedOver state, long atUs) {
        Catalog granted = state.occupancy().catalog();
        Catalog whole = granted.unshared();
        long freeKbps = state.budgetKbps() - state.occupancy().costKbps(Squeeze.NOBODY);
        long surchargeKbps = whole.tiers().getChargesList().stream()
                .mapToLong(charge -> charge.getChargedKbps() - charge.getKbps())
                .sum();
        LinkSample sample = new LinkSample(
                site.id(), atUs, new Int2IntOpenHashMap(), new Long2IntOpenHashMap(), surchargeKbps, new ArrayList<>());
        for (ReplayedViewer viewer : site.table().viewers()) {
            Place place = viewer.committed();
            if (!place.isMember()) {
                continue;
            }
            int due = dueChannel(viewer, whole, atUs);
            if (due == place.channel() && !place.isParked()) {
                sample.floorKbpsByChannel().put(due, whole.lowestKbps(due).sum());
                if (whole.lowestKbps(due).noneMatch(kbps -> kbps == place.kbps())
                        && due != whole.tiers().getEmergency().getChannel()) {
                    sample.priorityByGroup()
                            .mergeInt((long) due << 32 | place.kbps(), whole.priority(viewer, due), Math::min);
                }
            }
            Want want = due == place.channel() && !place.isParked()
                    ? betterTier(viewer, granted, freeKbps - state.budgetKbps() / 100, atUs)
                    : picture(viewer, due, whole, freeKbps);
            if (want != null) {
                sample.wants().add(want);
            }
        }
        return sample;
    }

    private static int dueChannel(ReplayedViewer viewer, Catalog whole, long atUs) {
        int alert = whole.tiers().getEmergency().getChannel();
        if (whole.menu(alert, viewer.device()).tiers() > 0) {
            return alert;
        }
        int held = viewer.committed().channel();
        return Lists.reverse(viewer.requests()).stream()
                .filter(request -> request.sentUs() <= atUs && !request.isRefused())
                .findFirst()
                .filter(request -> viewer.hasHadAlertOn(held) && request.isAdmitted() && request.settledUs() < atUs)
                .map(Request::channel)
                .orElse(held);
    }

    private static @Nullable Want picture(ReplayedViewer viewer, int channel, Catalog whole, long freeKbps) {
        int kbps = whole.menu(channel, viewer.device()).lowestKbps();
        Lack lack = channel == whole.tiers().getEmergency().getChannel() ? Lack.BROADCAST : Lack.PICTURE;
        return kbps == 0 || whole.costKbps(channel, kbps) > freeKbps
                ? null
                : new Want(
                        viewer.id(),
                        whole.priority(viewer, channel),
                        lack,
                        channel,
                        whole.lowestKbps(channel).sum());
    }

    /** The cheapest that would help, unless an open one would too, or the link has opened as many as a channel may have. */
    private @Nullable Want betterTier(ReplayedViewer viewer, Catalog granted, long freeKbps, long atUs) {
        int channel = viewer.committed().channel();
        int priority = granted.priority(viewer, channel);
        PlayableTiers all = granted.unshared().menu(channel, viewer.device());
        PlayableTiers open = granted.menu(channel, viewer.device());
        double score = all.score(viewer.committed().kbps(), 0) + PlayableTiers.SCORE_TOLERANCE;
        if (score >= granted.minScore(priority) || open.tiers() >= Math.min(all.tiers(), granted.maxGroups())) {
            return null;
        }
        Ceiling ceiling = ceilings.toRise(viewer, atUs - PERIOD_US, atUs);
        if (ceiling.lossPpm() > 0 || ceiling.kbps() == Integer.MAX_VALUE) {
            return null; // its reports do not show which tier is better
        }
        Want want = null;
        for (int tier = all.tiers() - 1; tier >= 0; tier--) {
            int kbps = all.kbps(tier);
            if (kbps <= ceiling.kbps() && granted.costKbps(channel, kbps) <= freeKbps && all.score(kbps, 0) > score) {
                if (open.offers(kbps)) {
                    return null;
                }
                want = new Want(viewer.id(), priority, Lack.BETTER_TIER, channel, kbps);
            }
        }
        return want;
    }
}
