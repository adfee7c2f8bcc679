package tv.tiercast.cli.rehearsal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** Stands in for the cluster of a {@link ShadowSite}, and keeps the site's chain as a replica does. */
final class ShadowController implements LinkHandler {
    static final long BUDGET_KBPS = 100_000_000;
    static final NetworkConfig CATALOG = BuiltIn.network(100);

    private static final Document CONTENTS = CatalogContents.documentOf(CATALOG);
    private static final long PRESENCE_MS = 50;

    /** Further than a site may run ahead of its controllers. */
    private static final int VERSIONS_AHEAD = 1_024;

    private final LongSupplier wallMs;

    private final TicketKey master;
    private final Loop loop;

    private @Nullable Link agent;
    private long servingSinceMs;
    private long agentMs;
    private Ledger ledger = new Ledger(ShadowSite.SITE);
    private ChainKeeper keeper = new ChainKeeper(ledger);
    private @Nullable SiteSnapshot uncut;

    ShadowController(TicketKey master, Loop loop, LongSupplier wallMs) {

        this.master = master;
        this.loop = loop;
        this.wallMs = wallMs;
        loop.every(PRESENCE_MS, MILLISECONDS, this::announce);
    }

    Ledger ledger() {
        return ledger;
    }

    /** Whether the site has an owner, which has installed the newest budget. */
    boolean isInStep() {
        return keeper.isInForce(keeper.declared().revision());
    }

    void declareCut(long kbps) {
        Declaration cut = Declaration.newBuilder()
                .setSource("rehearsal")
                .setSequence(1)
                .setKbps(kbps)
                .build();
        send(ToSite.newBuilder()
                .setDeclared(keeper.revise(declared -> declared.declare(cut)).message()));
    }

    /** A site recovers from a cut only over many seconds, so this has it opened again from its earlier ledger, which rehearses a takeover too. */
    void liftCut() {
        long asker = keeper.granted().getClockId();
        ledger = Ledger.fromSnapshot(requireNonNull(uncut).toBuilder()
                .clearOwner()
                .setVersion(keeper.end().version() + VERSIONS_AHEAD)
                .build());
        keeper = new ChainKeeper(ledger);
        send(ToSite.newBuilder()
                .setReceipt(SiteReceipt.newBuilder().setAsker(asker).setBroken(BrokenRule.HISTORY_LOST)));
    }

    private void onMessage(FromSite message) {
        if (message.hasClaim()) {
            ToSite.Builder answer =
                    ToSite.newBuilder().setKeys(keys()).setGrant(keeper.claim(message.getClaim(), wallMs.getAsLong()));
            answer.getEntryBuilder()
                    .setConfigVersion(CATALOG.getVersion())
                    .getConfigBuilder()
                    .setUplinkKbps(BUDGET_KBPS)
                    .setTvShare(1);
            send(answer);
        }
        if (message.hasAppend()) {
            send(ToSite.newBuilder()
                    .setReceipt(keeper.append(
                            message.getAppend(),
                            (step, lateWallMs, before) -> ledger = Chain.follow(ledger, Steps.parse(step.bytes())))));
            if (uncut == null && ledger.size() == ShadowViewers.COUNT) {
                uncut = ledger.snapshot();
            }
        }
    }

    void announce() {
        send(ControllerFrame.newBuilder());
    }

    private SiteKeys.Builder keys() {
        return MasterKeys.forSite(List.of(master), 1, ShadowSite.SITE).toBuilder()
                .setOverrides(ViewerOverrides.getDefaultInstance());
    }

    long servingSinceMs() {
        return servingSinceMs;
    }

    @Override
    public void onOpen(Link link) {
        agent = link;
        servingSinceMs = loop.nowMs();
        send(ControllerFrame.newBuilder()
                .setCatalog(CatalogContents.noticeOf(CATALOG.getVersion(), CONTENTS))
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
            if (frame.hasWantCatalog()) {
                send(CatalogContents.answerWith(CONTENTS, Document.EMPTY));
            }
            frame.getMessagesList().forEach(this::onMessage);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onClose(Link link) {
        throw new OperationFailedException("its agent's link closed");
    }

    private void send(ToSite.Builder message) {
        send(ControllerFrame.newBuilder().addMessages(message.setSite(ShadowSite.SITE)));
    }

    private void send(ControllerFrame.Builder frame) {
        if (agent != null) {
            frame.setEcho(Echo.newBuilder().setAgentMs(agentMs))
                    .setPresence(Presence.newBuilder()
                            .setProtocol(SiteProtocol.VERSION)
                            .setWallMs(wallMs.getAsLong())
                            .addShards(ShardPresence.newBuilder()
                                    .setTerm(1)
                                    .setLeader(0)
                                    .setServed(true)));
            agent.send(frame.build().toByteArray());
        }
    }
}
