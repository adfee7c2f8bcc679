package tv.tiercast.checker.rules;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedGrant;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.protocol.ledger.SiteTiers;

/** A site behind a shared link delivers only what its grant opens. What it delivers is noted for {@link SharedLinkRule}. */
final class GrantRule implements PromiseRule {
    private final ReplayedSite site;
    private final boolean behindLink;
    private LongSet groups = LongSet.of();

    GrantRule(ReplayedSite site) {
        this.site = site;
        this.behindLink = site.isBehindLink();
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (!behindLink) {
            return;
        }
        SiteTiers tiers = step.delivery().getTiers();
        ReplayedGrant grant = new ReplayedGrant(tiers);
        note(
                site.table().groups(),
                step.atUs(),
                grant.sharedKbps(),
                tiers.getLink().getRoomKbps());
        site.judge(Check.GRANTED_TIER);
        groups.longStream()
                .filter(group -> !grant.opens(group))
                .findAny()
                .ifPresent(group -> site.report(
                        Promise.BUDGET,
                        null,
                        step.atUs(),
                        "it delivers channel " + (group >> 32) + " at " + (int) group
                                + " kbit/s, which its shared link has closed"));
    }

    @Override
    public void onGap(long atUs) {
        if (behindLink) {
            note(LongSet.of(), atUs, 0, 0);
        }
    }

    private void note(LongSet next, long atUs, long sharedKbps, long roomKbps) {
        site.noteLinkUse(atUs, difference(next, groups), difference(groups, next), sharedKbps, roomKbps);
        groups = next;
    }

    private static LongSet difference(LongSet all, LongSet without) {
        return LongOpenHashSet.toSet(all.longStream().filter(group -> !without.contains(group)));
    }
}
