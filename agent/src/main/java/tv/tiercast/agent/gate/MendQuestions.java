package tv.tiercast.agent.gate;

import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.Mend;

/** Describes to the leader how what a site delivers differs from its newest committed ledger. */
final class MendQuestions {
    private MendQuestions() {}

    static Mend.Builder about(Backlog backlog, long ownClockId, long capacityKbps) {
        Ledger held = backlog.installed();
        Mend.Builder question = Mend.newBuilder()
                .setHeldThrough(backlog.version())
                .setTableVersion(held.version())
                .setWitnessed(backlog.isWitnessed(ownClockId))
                .setFollowed(backlog.isFollowed());
        listMoved(backlog, question);
        FallbackOverlay fallback = backlog.fallback();
        if (fallback != null) {
            question.setFallen(true).setAboveVersion(fallback.number());
            // A link that has returned is told of afterwards, so that damping sees the dip.
            Budget fitted = fallback.delivered().budget();
            long linkKbps = Math.min(capacityKbps, fitted.hasLinkKbps() ? fitted.getLinkKbps() : Long.MAX_VALUE);
            if (linkKbps != Long.MAX_VALUE) {
                question.setLinkKbps(linkKbps);
            }
        }
        if (mayHaveLostFallback(backlog, ownClockId)) {
            question.setAboveVersion(backlog.version() + FallbackOverlay.MAX_RECORDS);
        }
        backlog.steps().stream()
                .filter(step -> step.cut)
                .mapToLong(step -> step.budgetKbps)
                .min()
                .ifPresent(cutKbps -> question.getUnheardCutBuilder()
                        .setCutKbps(cutKbps)
                        .setBudgetKbps(held.budgetKbps())
                        .setLoadKbps(held.loadKbps())
                        .setHolds(held.holds().saved()));
        return question;
    }

    /**
     * Whether viewers may have heard of a fallback that was lost with the forwarder's disk and the agent that made it. The
     * waiting records could then bear its numbers, and those viewers would ignore them.
     */
    static boolean mayHaveLostFallback(Backlog backlog, long ownClockId) {
        return !backlog.isWitnessed(ownClockId) && backlog.newest().size() > 0;
    }

    private static void listMoved(Backlog backlog, Mend.Builder question) {
        Ledger held = backlog.delivered();
        Ledger planned = backlog.newest();
        for (int slot = 0; slot < planned.size(); slot++) {
            int was = held.slotOf(planned.viewer(slot));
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
