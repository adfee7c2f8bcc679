package tv.tiercast.core.chain;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Lets another thread plan the early cut that a steward's next turn will make, so that a storm's sites need not take turns. */
final class CutDraft {
    private record Planned(SiteLimits.EarlyCut cut, SiteRecord record) {}

    private @Nullable Planned planned;

    /** Reads only the cut's ledger and catalog. */
    void plan(SiteLimits.EarlyCut cut) {
        planned = new Planned(cut, planNow(cut));
        int unused = planned.record.getSerializedSize(); // its rules remember that, which spares the lane
    }

    /** The draft if it is of this very cut, and otherwise a new plan. */
    SiteRecord recordOf(SiteLimits.EarlyCut cut) {
        return planned != null
                        && planned.record.getVersion() == cut.uncut().version() + 1
                        && planned.cut.budget().equals(cut.budget())
                        && planned.cut.catalog().equals(cut.catalog())
                ? planned.record
                : planNow(cut);
    }

    /** A version names one ledger only within a turn. */
    void discard() {
        planned = null;
    }

    private static SiteRecord planNow(SiteLimits.EarlyCut cut) {
        return FallbackPlanner.plan(cut.uncut(), cut.catalog(), cut.budget());
    }
}
