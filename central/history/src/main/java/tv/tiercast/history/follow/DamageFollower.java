package tv.tiercast.history.follow;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.protocol.vitals.SiteDamage;

/** Follows an owner's running totals of damaged time, so that what a site counts while it is cut off is recorded on its return. */
final class DamageFollower {
    private static final String CAUSE = "upstream_loss";

    /** Null until the site has been heard. What it had counted by then is of some earlier time. */
    private @Nullable SiteDamage last;

    void addNews(SiteDamage totals, MinuteTally minute) {
        if (last != null && totals.getViewerMsCount() == Priorities.COUNT) {
            boolean goesOn = last.getEpoch() == totals.getEpoch() && last.getViewerMsCount() == Priorities.COUNT;
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                minute.addThousandths(
                        new MinuteTally.Key(Harm.DAMAGED, CAUSE, Priorities.ofRank(rank)),
                        totals.getViewerMs(rank) - (goesOn ? last.getViewerMs(rank) : 0));
            }
        }
        last = totals;
    }
}
