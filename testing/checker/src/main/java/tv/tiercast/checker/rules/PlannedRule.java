package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.PlannedCut;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;

/** A planned budget is fitted by its start wherever nothing is failing, and no fault has it bind before its time. */
final class PlannedRule implements PromiseRule {
    private final ReplayedSite site;
    private final ReplayedLink link;
    private final List<PlannedCut> unreported;

    PlannedRule(ReplayedSite site, ReplayedLink link) {
        this.site = site;
        this.link = link;
        this.unreported = new ArrayList<>(link.declarations().planned().toList());
    }

    @Override
    public void onTime(long atUs) {
        if (!unreported.isEmpty() && site.table().version() > 0) {
            unreported.removeIf(cut -> reports(cut, atUs));
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        onTime(step.atUs());
    }

    private boolean reports(PlannedCut cut, long atUs) {
        long budgetKbps = link.budgetKbps();
        long calmFromUs = atUs - SETTLE_US;
        boolean early = budgetKbps == cut.kbps() && !link.wasCappedAt(budgetKbps, Long.MIN_VALUE, atUs + SLACK_US);
        boolean late = budgetKbps > cut.kbps()
                && cut.startUs() <= atUs
                && atUs + SLACK_US < cut.endUs()
                && cut.committedUs() <= calmFromUs
                && site.outages().calm(calmFromUs, atUs)
                && site.watched(calmFromUs, atUs);
        if (early || late) {
            site.report(
                    Promise.BUDGET,
                    null,
                    atUs,
                    link.heading() + "its budget is " + budgetKbps + " kbit/s, "
                            + Math.abs(atUs - cut.startUs()) / 1_000 + (early ? " ms before" : " ms after")
                            + " the start of a planned " + cut.kbps());
        }
        return early || late;
    }
}
