package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.protocol.forwarder.UplinkPath;

/**
 * A reading that a forwarder infers is a measurement. So an early cut for it needs packets that were really lost in the last
 * 5 s, on the uplink or in the feeds of several channels. Only a lab that plays the whole path knows that.
 */
final class InferenceRule implements PromiseRule {
    private static final long FRESH_US = 5_000_000;

    private final ReplayedSite site;
    private @Nullable UplinkPath path;
    private boolean losing;
    private long lostUs = Long.MIN_VALUE / 2;

    InferenceRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onPath(UplinkPath next, long atUs) {
        path = next;
        follow(next, atUs);
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (path == null) {
            return;
        }
        follow(path, step.atUs());
        long budgetKbps = site.table().budgetKbps();
        if ((step.cutEarly() || step.fellBack()) && !step.afterGap() && site.wasInferred(budgetKbps)) {
            site.judge(Check.INFERRED_READING);
            if (step.acceptedUs() - lostUs > FRESH_US + SLACK_US) {
                site.report(
                        Promise.FRESH,
                        null,
                        step.atUs(),
                        "it cut early to an inferred " + budgetKbps
                                + " kbit/s, though no packet had been lost for 5 s");
            }
        }
    }

    private void follow(UplinkPath present, long atUs) {
        lostUs = losing ? atUs : lostUs;
        losing = site.table().loadKbps() > present.getKbps()
                || present.getFeedLoss().getGroupsCount() > 1
                || present.getFeedLoss().getGroupsList().stream().anyMatch(feed -> feed.getChannel() == 0);
    }
}
