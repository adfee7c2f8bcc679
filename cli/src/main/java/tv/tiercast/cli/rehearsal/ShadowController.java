package tv.tiercast.cli.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** Stands in for the cluster of a {@link ShadowSite}. It plans nothing: it admits everyone, and commits each fallback as it is. */
final class ShadowController implements LinkHandler {
    static final long BUDGET_KBPS = 100_000_000;
    static final NetworkConfig CATALOG = BuiltIn.network(100);
    private static final long PRESENCE_MS = 50;

    private final Ledger ledger = new Ledger(ShadowSite.SITE);
    private final TicketKey master;
    private final Loop loop;
    private final LongSupplier wallMs;
    private @Nullable Link agent;
    private long servingSinceMs;
    private long agentMs;
    private long installedVersion;
    private long answeredMend;
    private @Nullable Mend question;
    private @Nullable Declaration passedOn;
    private long budgetVersion;

    ShadowController(TicketKey master, Loop loop, LongSupplier wallMs) {
        this.master = master;
        this.loop = loop;
        this.wallMs = wallMs;
        loop.every(PRESENCE_MS, MILLISECONDS, this::announce);
    }

    Ledger ledger() {
        return ledger;
    }

    long servingSinceMs() {
        return servingSinceMs;
    }

    /** Whether the site has an owner, which has installed the newest budget. */
    boolean isInStep() {
        return ledger.version() > 0 && installedVersion >= budgetVersion;
    }

    /** As a replica does that cannot commit an operator's cut yet. */
    void passOnCut(long kbps) {
        passedOn = Declaration.newBuilder()
                .setSource("rehearsal")
                .setSequence(ledger.version())
                .setKbps(kbps)
                .build();
        announce();
    }

    @Override
    public void onOpen(Link link) {
        agent = link;
        servingSinceMs = loop.nowMs();
        send(ControllerFrame.newBuilder()
                .setConfig(CATALOG)
                .setTopology(Topology.newBuilder()
                        .setVersion(1)
                        .setShardCount(1)
                        .addControllers(Topology.Controller.newBuilder()
                                .setSiteAddress(ShadowSite.CONTROLLER.toString())
                                .addShards(0))));
    }

    @Override
    public void onFrame(Link link, byte[] bytes) {
        try {
            AgentFrame frame = AgentFrame.parseFrom(bytes);
            agentMs = frame.getNowMs();
            frame.getMessagesList().forEach(this::onMessage);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onClose(Link link) {
        throw new OperationFailedException("its agent's link closed");
    }

    private void onMessage(FromSite message) {
        installedVersion = message.getInstalledVersion();
        if (message.hasAttach() && ledger.version() == 0) {
            send(ToSite.newBuilder()
                    .setKeys(MasterKeys.forSite(List.of(master), 1, ShadowSite.SITE).toBuilder()
                            .setOverrides(ViewerOverrides.getDefaultInstance())));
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

    private void announce() {
        if (passedOn != null) {
            send(ToSite.newBuilder().addPassedOn(passedOn));
        } else {
            send(ControllerFrame.newBuilder());
        }
    }

    private void send(ToSite.Builder message) {
        send(ControllerFrame.newBuilder().addMessages(message.setSite(ShadowSite.SITE)));
    }

    private void send(ControllerFrame.Builder frame) {
        if (agent != null) {
            frame.setEcho(Echo.newBuilder().setAgentMs(agentMs))
                    .setPresence(Presence.newBuilder()
                            .setWallMs(wallMs.getAsLong())
                            .addShards(ShardPresence.newBuilder()
                                    .setTerm(1)
                                    .setLeader(0)
                                    .setServed(true)));
            agent.send(frame.build().toByteArray());
        }
    }
}
