package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.List;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedTable;

/**
 * A forwarder may come back with an older table only if its disk was spoiled, or was full when another fault
 * struck it, and then it must be put back. While the site is cut off a failure here breaks {@code cut_off}, otherwise {@code durable}.
 */
final class TableLoss {
    private final ReplayedSite site;
    private long olderSinceUs = History.NEVER_US;
    private long lostAtUs;

    TableLoss(ReplayedSite site) {
        this.site = site;
    }

    void onOlderTable(long version, long atUs) {
        site.judge(Check.LOST_TABLE);
        olderSinceUs = atUs;
        lostAtUs = site.seenUntilUs();
        List<FaultSpan> faults = site.outages().during(lostAtUs - SLACK_US, atUs).stream()
                .filter(span -> span.hits(Fault.Target.FORWARDER))
                .toList();
        // A fallback is delivered only once it is saved.
        boolean failedWhileFull = site.table().fallbackNumber() == 0
                && !toldOfUnstoredCut()
                && faults.stream().anyMatch(FaultSpan::fullDisk)
                && !faults.stream().allMatch(FaultSpan::fullDisk);
        // A table that was put back on a full disk is still lost there.
        long unsavedSinceUs = faults.stream()
                .filter(FaultSpan::fullDisk)
                .mapToLong(FaultSpan::fromUs)
                .reduce(lostAtUs - SLACK_US, Math::min);
        if (!failedWhileFull
                && !site.outages()
                        .any(unsavedSinceUs, atUs, span -> span.hits(Fault.Target.FORWARDER) && span.spoiledDisk())) {
            report(atUs, "its forwarder went back from version " + site.table().number() + " to " + version);
        }
    }

    /** Viewers hear of an early cut only once it is saved or stored. */
    private boolean toldOfUnstoredCut() {
        ReplayedTable table = site.table();
        long storedUs = site.log().storedUs(table.version());
        return table.endsWithEarlyCut()
                && site.log().isShown()
                && table.viewers().stream()
                        .flatMap(viewer -> viewer.heard().stream())
                        .anyMatch(heard -> heard.number() == table.version() && heard.sinceUs() < storedUs);
    }

    void onStep(DeliveryStep step) {
        onEnd(step.atUs());
    }

    void onGap(long atUs) {
        onEnd(atUs);
    }

    void onEnd(long atUs) {
        long sinceUs = olderSinceUs;
        olderSinceUs = History.NEVER_US;
        if (atUs - sinceUs <= SETTLE_US) {
            return;
        }
        // An agent that has stood by all along refills it alone. Any other needs the controllers.
        boolean agentKnew = !site.outages().any(lostAtUs - SETTLE_US, atUs, span -> span.hits(Fault.Target.AGENT))
                && site.outages().locallyCalm(sinceUs + SETTLE_US / 5, atUs);
        if (agentKnew || site.outages().calm(atUs - SETTLE_US, atUs)) {
            report(sinceUs, "its forwarder's lost table was not put back for " + (atUs - sinceUs) / 1_000 + " ms");
        }
    }

    private void report(long atUs, String what) {
        site.report(CutOffRule.cutOffSinceUs(site, atUs) <= atUs ? Promise.CUT_OFF : Promise.DURABLE, null, atUs, what);
    }
}
