package tv.tiercast.core.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Takes a scratch ledger through budget cuts, so that a node has compiled that code before its first real one. */
public final class LedgerWarmUp {
    private static final int VIEWERS = 200;
    private static final int CHANNELS = 60;
    private static final int HIGH_KBPS = 4500;
    private static final int LOW_KBPS = 800;

    private LedgerWarmUp() {}

    /** Encodes, decodes, checks and applies that many cuts and recoveries, and returns the ledger. */
    public static Ledger run(int cuts) {
        Ledger ledger = new Ledger(0);
        for (int step = 0; step <= 2 * cuts; step++) {
            if (step % 2 == 1) {
                new FallbackOverlay(ledger, overTheWire(fallback(ledger))).isEndedBy(ledger);
            }
            List<SiteRecord> records = List.of(overTheWire(next(ledger, step % 2 == 1)));
            ledger.check(records);
            ledger.applyAll(records);
        }
        return ledger;
    }

    private static SiteRecord fallback(Ledger ledger) {
        CohortRuleWriter rules = new CohortRuleWriter(ledger);
        for (int channel = 1; channel <= CHANNELS; channel++) {
            int place = rules.addPlace(channel % 20 == 0 ? 0 : LOW_KBPS, 0, 0);
            rules.addRule(CohortRuleWriter.cohortOf(ledger, 0), place, true, true);
            rules.endGroup(channel, HIGH_KBPS);
        }
        return SiteRecord.newBuilder()
                .setVersion(ledger.version() + 1)
                .setBudget(Budgets.of((long) CHANNELS * LOW_KBPS))
                .setCohorts(rules.build())
                .build();
    }

    /** The record that cuts a scratch ledger, or lets it recover. */
    private static SiteRecord next(Ledger ledger, boolean cut) {
        Declaration.Builder declaration = Declaration.newBuilder()
                .setSource("warm-up")
                .setSequence(ledger.version() + 1)
                .setKbps((long) CHANNELS * LOW_KBPS)
                .setWithdrawn(!cut);
        Budget budget = Budgets.declare(Budgets.of((long) CHANNELS * HIGH_KBPS), declaration.build());
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .setVersion(ledger.version() + 1)
                .setBudget(budget)
                .addRefusals(Refusal.newBuilder().setViewer(1).setReason(Reason.BUDGET));
        for (int viewer = 1; viewer <= VIEWERS; viewer++) {
            Change.Builder change = Change.newBuilder()
                    .setViewer(viewer)
                    .setChannel(1 + viewer % CHANNELS)
                    .setKbps(!cut ? HIGH_KBPS : viewer % 50 == 0 ? 0 : LOW_KBPS)
                    .setReason(cut ? Reason.BUDGET : Reason.RECOVERY);
            record.addChanges(
                    ledger.size() > 0
                            ? change
                            : change.setPriority(Priority.BASIC).setDevice("tv"));
        }
        return record.build();
    }

    private static SiteRecord overTheWire(SiteRecord record) {
        try {
            return SiteRecord.parseFrom(record.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
