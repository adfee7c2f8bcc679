package tv.tiercast.core.chain;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** An opening that is fitted to a recovered budget would hide a cut that no record shows. So its step tells of that cut. */
public final class HiddenCuts {
    private HiddenCuts() {}

    /**
     * Adds the cut to an opening's step, if there is one and the step has room for it.
     *
     * @param delivered its viewers with a number above {@code tableVersion} were moved by a fallback
     */
    static ChainStep addTo(ChainStep step, Ledger opened, Ledger delivered, long tableVersion) {
        if (delivered.size() == 0 || !isBelow(delivered.budget(), opened)) {
            return step;
        }
        EndedCut.Builder cut = EndedCut.newBuilder().setBudget(delivered.budget());
        for (int slot = 0; slot < delivered.size(); slot++) {
            int now = opened.slotOf(delivered, slot);
            if (delivered.number(slot) > tableVersion
                    || (now != Ledger.NONE && opened.kbps(now) > delivered.kbps(slot))) {
                cut.addPlaces(Change.newBuilder()
                        .setViewer(delivered.viewer(slot))
                        .setChannel(delivered.channel(slot))
                        .setKbps(delivered.kbps(slot))
                        .setReason(delivered.reason(slot))
                        .setRationed(delivered.isRationed(slot)));
            }
        }
        ChainStep told = step.toBuilder().setEndedCut(cut).build();
        return told.getSerializedSize() <= StepLimits.MAX_STEP_BYTES ? told : step;
    }

    /** What the cut did to this ledger, for display; null if that shows it already. It only lowers, whatever the site says. */
    public static @Nullable SiteRecord over(Ledger before, EndedCut cut) {
        if (!cut.hasBudget() || !isBelow(cut.getBudget(), before)) {
            return null;
        }
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(before.version() + 1).setBudget(cut.getBudget());
        boolean[] moved = new boolean[before.size()];
        for (Change place : cut.getPlacesList()) {
            int slot = before.slotOf(place.getViewer());
            if (slot != Ledger.NONE
                    && !moved[slot]
                    && place.getChannel() == before.channel(slot)
                    && Integer.compareUnsigned(place.getKbps(), before.kbps(slot)) < 0) {
                moved[slot] = true;
                record.addChanges(Change.newBuilder()
                        .setViewer(place.getViewer())
                        .setChannel(place.getChannel())
                        .setKbps(place.getKbps())
                        .setReasonValue(place.getReasonValue())
                        .setRationed(place.getRationed()));
            }
        }
        return record.build();
    }

    private static boolean isBelow(Budget cut, Ledger ledger) {
        return LinkKbps.allowedBy(ledger.budget()).isAbove(LinkKbps.allowedBy(cut));
    }
}
