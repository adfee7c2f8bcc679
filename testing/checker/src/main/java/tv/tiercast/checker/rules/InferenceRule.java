package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.UplinkPath;

/**
 * A reading that a forwarder infers is a measurement. So it falls, and an early cut rests on it, only if packets were really
 * lost in the last 5 s, on the uplink or in the feeds of several channels. Only a lab that plays the whole path knows
 * that.
 */
final class InferenceRule implements PromiseRule {
    private static final long FRESH_US = 5_000_000;

    private final ReplayedSite site;
    private @Nullable UplinkPath path;
    private boolean losing;
    private long lostUs = Long.MIN_VALUE / 2;
    private long inferredKbps = Long.MAX_VALUE;
    private boolean mayInherit;

    InferenceRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onPath(UplinkPath next, long atUs) {
        path = next;
        follow(next, atUs);
    }

    /** A forwarder that was not watched for a time may repeat a figure of that time, or an older disk's. */
    @Override
    public void onGap(long atUs) {
        mayInherit = true;
    }

    @Override
    public void onInferred(LinkCapacity reading, long atUs) {
        long beforeKbps = inferredKbps;
        inferredKbps = reading.hasKbps() ? reading.getKbps() : Long.MAX_VALUE;
        if (path != null && inferredKbps < beforeKbps && !mayInherit) {
            follow(path, atUs);
            needLoss("it inferred " + inferredKbps, atUs, atUs);
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (path == null) {
            return;
        }
        follow(path, step.atUs());
        long budgetKbps = site.table().budgetKbps();
        if ((step.cutEarly() || step.fellBack())
                && !step.afterGap()
                && site.uplink().wasInferred(budgetKbps)) {
            site.judge(Check.INFERRED_READING);
            needLoss("it cut early to an inferred " + budgetKbps, step.acceptedUs(), step.atUs());
        }
    }

    private void needLoss(String deed, long doneUs, long atUs) {
        if (doneUs - lostUs > FRESH_US + SLACK_US) {
            site.report(Promise.FRESH, null, atUs, deed + " kbit/s, though no packet had been lost for 5 s");
        }
    }

    private void follow(UplinkPath present, long atUs) {
        lostUs = losing ? atUs : lostUs;
        losing = site.table().loadKbps() > present.getKbps()
                || present.getFeedLoss().getGroupsCount() > 1
                || present.getFeedLoss().getGroupsList().stream().anyMatch(feed -> feed.getChannel() == 0);
    }
}
