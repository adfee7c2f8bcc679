package tv.tiercast.checker.rules;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Each delivered record was planned on the one that was delivered before it. The versions between them are void: they change
 * nothing, and no viewer hears of them.
 */
final class VoidRule implements PromiseRule {
    private final ReplayedSite site;
    private final RangeSet<Long> voided = TreeRangeSet.create();
    private long lastNumber;

    VoidRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onStep(DeliveryStep step) {
        long delivered = step.afterGap() ? 0 : lastNumber;
        for (Decision decision : step.delivery().getDecisionsList()) {
            SiteRecord record = decision.getRecord();
            if (decision.hasFallback() || (decision.hasRecord() && DeliveryStep.isPadding(record))) {
                continue;
            }
            long version = Math.max(record.getVersion(), decision.getSnapshot().getVersion());
            if (delivered != 0 && decision.hasRecord()) {
                checkParent(record, delivered, step);
            }
            if (delivered != 0 && version > delivered + 1) {
                voided.add(Range.open(delivered, version));
            }
            delivered = version;
        }
        if (delivered != 0 && delivered < site.table().version()) {
            site.report(
                    Promise.DURABLE,
                    null,
                    step.atUs(),
                    "its table ends on version " + site.table().version() + ", which is void");
        }
        lastNumber = site.table().number();
    }

    private void checkParent(SiteRecord record, long delivered, DeliveryStep step) {
        site.judge(record.getVersion() == delivered + 1 ? Check.PARENT : Check.VOID);
        if (record.getParent() != delivered) {
            site.report(
                    Promise.DURABLE,
                    null,
                    step.atUs(),
                    "record " + record.getVersion() + " was planned on version " + record.getParent()
                            + ", but delivered after " + delivered);
        }
    }

    @Override
    public void onEnd(long atUs) {
        for (ReplayedViewer viewer : site.table().viewers()) {
            for (Place heard : viewer.heard()) {
                if (voided.contains(heard.number())) {
                    site.report(
                            Promise.DURABLE,
                            viewer,
                            heard.sinceUs(),
                            "it heard " + heard + ", but that version was never delivered");
                }
            }
        }
    }
}
