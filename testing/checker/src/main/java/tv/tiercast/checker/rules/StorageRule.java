package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;

import java.util.ArrayDeque;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A step is stored before the forwarder takes it. An early cut is stored once the site has been served for 5 s. Where a history
 * does not show the controllers' receipts, {@link SampleRule} takes its place.
 */
final class StorageRule implements PromiseRule {
    private record EarlyCut(long version, long atUs) {}

    private final ReplayedSite site;
    private final ArrayDeque<EarlyCut> unstored = new ArrayDeque<>();

    StorageRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onStep(DeliveryStep step) {
        if (!site.log().isShown()) {
            return;
        }
        for (Decision decision : step.delivery().getDecisionsList()) {
            SiteRecord record = decision.getRecord();
            if (record.getEarly()) {
                unstored.add(new EarlyCut(record.getVersion(), step.atUs()));
            } else if (decision.hasRecord() && !DeliveryStep.isPadding(record)) {
                requireStored(record.getVersion(), step);
            } else if (decision.hasSnapshot() && step.bringsSnapshot() && !step.afterGap()) {
                requireStored(decision.getSnapshot().getVersion(), step);
            }
        }
    }

    private void requireStored(long version, DeliveryStep step) {
        site.judge(Check.STORED_FIRST);
        if (site.log().storedUs(version) > step.acceptedUs()) {
            site.report(
                    Promise.DURABLE, null, step.atUs(), "version " + version + " was delivered before it was stored");
        }
    }

    @Override
    public void onTime(long atUs) {
        while (!unstored.isEmpty() && site.log().storedUs(unstored.element().version) <= atUs) {
            site.judge(Check.EARLY_CUT_STORED);
            unstored.remove();
        }
        long fromUs = atUs - SETTLE_US;
        if (!unstored.isEmpty()
                && unstored.element().atUs < fromUs
                && site.outages().served(fromUs, atUs)) {
            site.report(
                    Promise.DURABLE,
                    null,
                    atUs,
                    "early cut " + unstored.remove().version
                            + " was not taken into the ledger, though the site has long been served");
        }
    }
}
