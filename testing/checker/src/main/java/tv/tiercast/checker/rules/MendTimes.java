package tv.tiercast.checker.rules;

import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Outages;
import tv.tiercast.checker.replay.ReplayedSite;

/** A mend keeps an expired lowering only if a fault has left the site unsure whether it installed it. */
final class MendTimes {
    static final long UNSURE_US = 60_000_000;

    private long mendedUs = Long.MIN_VALUE / 2;
    private long mendedBeforeUs = Long.MIN_VALUE / 2;

    void onCommit(Commit commit) {
        if (commit.kind() == Commit.Kind.MEND && commit.acceptedUs() != mendedUs) {
            mendedBeforeUs = mendedUs;
            mendedUs = commit.acceptedUs();
        }
    }

    boolean isUnsureMend(DeliveryStep step, Outages outages) {
        long sureUs = Math.max(mendedUs - UNSURE_US, mendedBeforeUs - ReplayedSite.SETTLE_US);
        return step.acceptedUs() == mendedUs && !outages.locallyCalm(sureUs, mendedUs);
    }
}
