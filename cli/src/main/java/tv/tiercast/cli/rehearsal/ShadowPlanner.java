package tv.tiercast.cli.rehearsal;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Loop;

/** For a site that does not plan. It admits everyone, and commits each fallback as it is. */
final class ShadowPlanner extends ShadowController {

    private final Ledger ledger = new Ledger(ShadowSite.SITE);

    private long installedVersion;
    private long answeredMend;
    private @Nullable Mend question;
    private @Nullable Declaration passedOn;
    private long budgetVersion;

    ShadowPlanner(TicketKey master, Loop loop, LongSupplier wallMs) {
        super(Planning.AT_CONTROLLERS, master, loop, wallMs);
    }

    @Override
    Ledger ledger() {
        return ledger;
    }

    @Override
    boolean isInStep() {
        return ledger.version() > 0 && installedVersion >= budgetVersion;
    }

    @Override
    void declareCut(long kbps) {
        passedOn = Declaration.newBuilder()
                .setSource("rehearsal")
                .setSequence(ledger.version())
                .setKbps(kbps)
                .build();
        announce();
    }

    @Override
    void onMessage(FromSite message) {
        installedVersion = message.getInstalledVersion();
        if (message.hasAttach() && ledger.version() == 0) {
            send(ToSite.newBuilder().setKeys(keys()));
            commit(SiteRecord.newBuilder()
                    .setBudget(Budgets.of(BUDGET_KBPS))
                    .setConfigVersion(CATALOG.getVersion())
                    .setOwner(Owner.newBuilder()
                            .setEpoch(1)
                            .setClockId(message.getClockId())
                            .setViewerAddress(message.getAttach().getViewerAddress())));
        }
        if (message.getMend().getId() > answeredMend) {
            question = message.getMend();
        }
        admit(message.getRequestsList());
    }

    private void admit(List<SiteRequest> requests) {
        SiteRecord.Builder record = SiteRecord.newBuilder().setThroughSeq(ledger.throughSeq());
        for (SiteRequest request : requests) {
            if (request.getSeq() == record.getThroughSeq() + 1) {
                record.setThroughSeq(request.getSeq())
                        .addChanges(atGoal(request.getViewer(), request.getChannel())
                                .setReason(Reason.REQUESTED)
                                .setRequestKey(request.getRequestKey())
                                .setPriority(request.getPriority())
                                .setDevice(request.getDevice()));
            }
        }
        if (record.getChangesCount() > 0) {
            commit(record);
        }
    }

    /** The site falls back many times for each answer, which costs far more to rehearse. */
    @Override
    void answerIfAsked() {
        Mend mend = question;
        if (mend == null) {
            return;
        }
        question = null;
        answeredMend = mend.getId();
        passedOn = null;
        while (ledger.version() < mend.getAboveVersion()) {
            commit(SiteRecord.newBuilder());
        }
        SiteSnapshot table = Ledger.fromSnapshot(ledger.site(), mend.getTable()).snapshot();
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .setMendId(mend.getId())
                .setMendsFrom(mend.getTableVersion() + 1)
                .setBudget(table.getBudget());
        for (int i = 0; i < table.getViewerCount(); i++) {
            if (table.getNumber(i) > mend.getTableVersion()
                    || table.getKbps(i) != ledger.kbps(ledger.slotOf(table.getViewer(i)))) {
                record.addChanges(Change.newBuilder()
                        .setViewer(table.getViewer(i))
                        .setChannel(table.getChannel(i))
                        .setKbps(table.getKbps(i))
                        .setAddress(table.getAddress(i))
                        .setReason(Reason.BUDGET));
            }
        }
        commit(record);
    }

    /** The agent's gate holds this back until the link has room. */
    @Override
    void liftCut() {
        SiteRecord.Builder record = SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS));
        for (int slot = 0; slot < ledger.size(); slot++) {
            Change.Builder change = atGoal(ledger.viewer(slot), ledger.channel(slot));
            if (change.getKbps() != ledger.kbps(slot)) {
                record.addChanges(change.setReason(Reason.RECOVERY));
            }
        }
        commit(record);
    }

    /** Viewers differ in their tiers, as they would with different links. */
    private static Change.Builder atGoal(long viewer, int channel) {
        TierConfig tier = CATALOG.getChannels(channel - 1).getTiers(2 + (int) (viewer % 4));
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(tier.getKbps())
                .setAddress(tier.getAddress());
    }

    private void commit(SiteRecord.Builder draft) {
        SiteRecord record =
                draft.setSite(ShadowSite.SITE).setVersion(ledger.version() + 1).build();
        ledger.apply(record);
        budgetVersion = record.hasBudget() ? record.getVersion() : budgetVersion;
        send(ToSite.newBuilder().addRecords(record));
    }

    @Override
    void announce() {
        if (passedOn != null) {
            send(ToSite.newBuilder().addPassedOn(passedOn));
        } else {
            super.announce();
        }
    }
}
