package tv.tiercast.cli.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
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
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** Stands in for the cluster of a {@link ShadowSite}. */
abstract class ShadowController implements LinkHandler {
    static final long BUDGET_KBPS = 100_000_000;
    static final NetworkConfig CATALOG = BuiltIn.network(100);

    private static final long PRESENCE_MS = 50;

    final LongSupplier wallMs;

    private final Planning planning;
    private final TicketKey master;
    private final Loop loop;

    private @Nullable Link agent;
    private long servingSinceMs;
    private long agentMs;

    ShadowController(Planning planning, TicketKey master, Loop loop, LongSupplier wallMs) {
        this.planning = planning;
        this.master = master;
        this.loop = loop;
        this.wallMs = wallMs;
        loop.every(PRESENCE_MS, MILLISECONDS, this::announce);
    }

    abstract Ledger ledger();

    /** Whether the site has an owner, which has installed the newest budget. */
    abstract boolean isInStep();

    /** As an operator does. */
    abstract void declareCut(long kbps);

    /** Gives every viewer its tier back at once. */
    abstract void liftCut();

    abstract void onMessage(FromSite message);

    /** Takes in the cuts that the site has made, if it waits for that. */
    void answerIfAsked() {}

    void announce() {
        send(ControllerFrame.newBuilder());
    }

    SiteKeys.Builder keys() {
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

    void send(ToSite.Builder message) {
        send(ControllerFrame.newBuilder().addMessages(message.setSite(ShadowSite.SITE)));
    }

    void send(ControllerFrame.Builder frame) {
        if (agent != null) {
            frame.setEcho(Echo.newBuilder().setAgentMs(agentMs))
                    .setPresence(Presence.newBuilder()
                            .setProtocol(planning.protocol())
                            .setWallMs(wallMs.getAsLong())
                            .addShards(ShardPresence.newBuilder()
                                    .setTerm(1)
                                    .setLeader(0)
                                    .setServed(true)));
            agent.send(frame.build().toByteArray());
        }
    }
}
