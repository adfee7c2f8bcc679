package tv.tiercast.agent.gate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.Mend;

/** Describes to the leader what a site delivers. */
final class MendQuestions {
    private MendQuestions() {}

    /** Null if there is nothing to ask, as the waiting steps move nobody in the end and start no hold. */
    static Mend.@Nullable Builder about(InstallBacklog backlog, long capacityKbps) {
        Ledger installed = backlog.installed();
        Mend.Builder question =
                Mend.newBuilder().setHeldThrough(backlog.version()).setTableVersion(installed.version());
        backlog.witness().describeIn(question);
        Ledger planned = backlog.newest();
        listMoved(backlog.delivered(), planned, question);
        FallbackOverlay fallback = backlog.fallback();
        long linkKbps = capacityKbps;
        if (fallback == null) {
            question.setUnheardCut(installed.uplink().setCutKbps(deepestCutKbps(backlog.steps())));
        } else {
            question.setFallen(true).setAboveVersion(fallback.number());
            question.setBeforeFallback(
                    installed.uplink().setCutKbps(fallback.delivered().budgetKbps()));
            if (capacityKbps != Long.MAX_VALUE) {
                question.setNewestLinkKbps(capacityKbps);
            }
            // A link that has returned is told of afterwards, so that damping sees the dip.
            Budget fitted = fallback.delivered().budget();
            linkKbps = fitted.hasLinkKbps() ? Math.min(linkKbps, fitted.getLinkKbps()) : linkKbps;
        }
        if (linkKbps != Long.MAX_VALUE) {
            question.setLinkKbps(linkKbps);
        }
        if (backlog.mayHaveLostFallback()) {
            question.setAboveVersion(backlog.version() + FallbackOverlay.MAX_RECORDS);
        }
        boolean needed = question.getViewerCount() > 0
                || question.getAboveVersion() > 0
                || backlog.countsNewCut(planned.holds().saved());
        return needed ? question.setTable(backlog.delivered().snapshot().toByteString()) : null;
    }

    private static long deepestCutKbps(List<InstallStep> waiting) {
        return waiting.stream()
                .filter(step -> step.cut)
                .mapToLong(step -> step.budgetKbps)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private static void listMoved(Ledger held, Ledger planned, Mend.Builder question) {
        for (int slot = 0; slot < planned.size(); slot++) {
            int was = held.slotOf(planned, slot);
            int channel = was == Ledger.NONE ? 0 : held.channel(was);
            int kbps = was == Ledger.NONE ? 0 : held.kbps(was);
            if (channel != planned.channel(slot)
                    || kbps != planned.kbps(slot)
                    || held.number(was) > question.getTableVersion()) {
                question.addViewer(planned.viewer(slot)).addChannel(channel).addKbps(kbps);
            }
        }
    }
}
