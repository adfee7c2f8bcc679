package tv.tiercast.agent.gate;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.site.Mend;

/** Describes to the leader how what a site delivers differs from its newest committed ledger. */
final class MendQuestions {
    private MendQuestions() {}

    static Mend.Builder about(Backlog backlog, long ownClockId) {
        Ledger held = backlog.installed();
        Mend.Builder question = Mend.newBuilder()
                .setHeldThrough(backlog.version())
                .setTableVersion(held.version())
                .setWitnessed(held.owner().getClockId() == ownClockId);
        listMoved(held, backlog.newest(), question);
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

    private static void listMoved(Ledger held, Ledger planned, Mend.Builder question) {
        for (int slot = 0; slot < planned.size(); slot++) {
            int was = held.slotOf(planned.viewer(slot));
            int channel = was == Ledger.NONE ? 0 : held.channel(was);
            int kbps = was == Ledger.NONE ? 0 : held.kbps(was);
            if (channel != planned.channel(slot) || kbps != planned.kbps(slot)) {
                question.addViewer(planned.viewer(slot)).addChannel(channel).addKbps(kbps);
            }
        }
    }
}
