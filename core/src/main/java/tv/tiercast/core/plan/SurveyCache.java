package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.site.Mend;

/**
 * Keeps a site's {@link Survey} from record to record while its budget binds, so that a request there costs two
 * channels' work and not the site's. Other sites keep nothing.
 */
final class SurveyCache {
    /** A site this close to its budget would soon need its survey again. */
    private static final double NEARLY_FULL = 0.97;

    private @Nullable Survey survey;

    /** The channels that the last record touched, which may have changed since they were surveyed. */
    private final IntSet outdated = new IntLinkedOpenHashSet(0);

    boolean isScarce() {
        return survey != null;
    }

    /** Whether some are parked, and the last record may have changed who should be. */
    boolean mayResumeMore() {
        return survey != null && !outdated.isEmpty() && survey.shortLevel() <= Levels.LAST_PARKING;
    }

    /** Brings the survey up to date. {@code changedViewers} is null if anything may have changed. */
    Refit startRefit(Draft draft, @Nullable LongList changedViewers, @Nullable Mend mend, UplinkDamper damper) {
        Ledger ledger = draft.ledger;
        if (survey != null && changedViewers != null) {
            for (int i = 0; i < changedViewers.size(); i++) {
                int slot = ledger.slotOf(changedViewers.getLong(i));
                if (slot != Ledger.NONE) {
                    outdated.add(ledger.channel(slot));
                }
            }
            Refit refit = new Refit(draft, survey, damper, outdated.size());
            refit.survey(outdated.toIntArray());
            return refit;
        }
        int[] channels = ledger.groups().channels();
        survey = new Survey(channels.length);
        Refit refit = new Refit(draft, survey, damper, channels.length);
        draft.prefetch();
        if (mend != null) {
            refit.startFrom(mend);
        }
        if (ledger.configVersion() != draft.lineup.version()) {
            draft.recheckAddresses();
        }
        refit.survey(channels);
        refit.survey(draft.newChannels());
        return refit;
    }

    /** After a refit, drops the survey unless someone is short or the load is near {@code capKbps}. */
    void keepIfScarce(Draft draft, long capKbps) {
        outdated.clear();
        if (survey != null && (survey.shortLevel() < Levels.COUNT || draft.loadKbps() > NEARLY_FULL * capKbps)) {
            outdated.addAll(draft.editedChannels());
        } else {
            survey = null;
        }
    }
}
