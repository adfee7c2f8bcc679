package tv.tiercast.checker.priority;

import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.LineMates.Purpose;
import tv.tiercast.checker.replay.LinkBounds;
import tv.tiercast.checker.replay.Outages;
import tv.tiercast.checker.replay.ReplayedViewer;

/** What is known of a viewer that is below its minimum score, and so what it can still claim once it falls silent. */
final class Shortfall {
    /** A claim outlasts the last report by 15 s. Reports are known to be regular for up to 2 s after the last. */
    private static final long SILENT_US = 12_900_000;

    private static final int SURE_HEADROOM = 2;

    private boolean forBudget;
    private Ceiling lastSure = Ceiling.LOWEST;
    private long lastSureUs = Long.MIN_VALUE / 2;

    /** It lacks, or has lacked, a tier that its link could carry, because that tier's rate was not free. */
    void blameBudget() {
        forBudget = true;
    }

    void onMeasured(Ceiling ceiling, long atUs) {
        lastSure = ceiling;
        lastSureUs = atUs;
    }

    /** A claim shrinks if the viewer's reports, sent or not, speak against it. */
    Ceiling claim(ReplayedViewer viewer, Commit commit, Outages outages) {
        long silentUs = commit.acceptedUs() - lastSureUs - outages.leastUnmeasuredUs(lastSureUs, commit.acceptedUs());
        // A record that was held up may be older than the ceiling.
        LinkBounds link = viewer.link()
                .between(Math.min(lastSureUs, commit.decidedAfterUs() - Ceilings.SURVEY_US), commit.acceptedUs());
        return forBudget && silentUs <= SILENT_US && link.lossPpm() == 0
                ? lastSure.atMost(link.leastKbps() / SURE_HEADROOM)
                        .atMost(viewer.lineShareKbps(
                                Purpose.RISE, Math.min(lastSureUs, commit.decidedAfterUs()), commit.acceptedUs()))
                : Ceiling.LOWEST;
    }
}
