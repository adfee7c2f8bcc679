package tv.tiercast.core.chain;

import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Makes and reads the steps of a chain. */
public final class Steps {
    private Steps() {}

    public static ChainStep of(SiteRecord record) {
        return ChainStep.newBuilder().setRecord(record).build();
    }

    public static ChainStep of(SiteSnapshot opening) {
        return ChainStep.newBuilder().setOpening(opening).build();
    }

    public static long versionOf(ChainStep step) {
        return step.hasOpening()
                ? step.getOpening().getVersion()
                : step.getRecord().getVersion();
    }

    /** Whether any is a record with a budget. */
    public static boolean changeBudget(List<ChainStep> steps) {
        for (int i = 0; i < steps.size(); i++) {
            if (steps.get(i).getRecord().hasBudget()) {
                return true;
            }
        }
        return false;
    }

    /** How many of a ledger's rows a chain visits to take the step, beside those that the step names. */
    public static int rowsVisited(ChainStep step, SiteFacts site) {
        if (needsCopy(step)) {
            return Math.max(
                    site.viewers(),
                    Math.min(Ledger.MAX_VIEWERS, step.getCounts().getViewers()));
        }
        return step.getRecord().hasBudget() ? site.groups() : 0;
    }

    /** Whether a chain must copy or build a whole ledger to take it. */
    static boolean needsCopy(ChainStep step) {
        return needsCopy(step.getRecord());
    }

    static boolean needsCopy(SiteRecord record) {
        return onlyLowers(record) || record.getVersion() != record.getParent() + 1;
    }

    /** Whether it must pass for a {@code CutRecord}. */
    static boolean onlyLowers(SiteRecord record) {
        return record.getEarly() || record.hasCohorts();
    }

    /** What stands for a version that was voided. It changes nothing but a ledger's version. */
    static SiteRecord skipping(int site, long version) {
        return SiteRecord.newBuilder().setSite(site).setVersion(version).build();
    }
}
