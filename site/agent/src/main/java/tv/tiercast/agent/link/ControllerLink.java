package tv.tiercast.agent.link;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Release;

/** A lane's link to one controller, and what that controller last said on it. */
public final class ControllerLink extends BatchedLink<FromSite> {
    static final int UNKNOWN = -1;
    private static final long CONGESTED_BYTES = 4 << 20;

    /** A controller speaks every 100 ms, and TCP repeats a lost segment after 200 ms or more. */
    private static final long STALL_MS = SiteProtocol.UNHEARD_MS;

    /** Longer than a heartbeat, its echo and a usual round trip take together. */
    private static final long BEHIND_MS = 500;

    final Address address;
    final ControllerEchoes echoes;
    private final Controllers controllers;
    private final Int2ObjectMap<ShardPresence> shards = new Int2ObjectOpenHashMap<>();
    int id = UNKNOWN;
    long topologyVersion = UNKNOWN;
    /** The last frame with a configuration. */
    ControllerFrame config = ControllerFrame.getDefaultInstance();

    long stallEndedMs;
    long openedMs;
    private long presenceMs;
    private long connections;

    ControllerLink(Address address, SiteClock clock, Controllers controllers) {
        super(Identity.Role.CONTROLLER, clock);
        this.address = address;
        this.echoes = new ControllerEchoes(clock);
        this.controllers = controllers;
        shards.defaultReturnValue(ShardPresence.getDefaultInstance());
    }

    /** Changes whenever the link opens or closes, which may have lost messages. */
    public long connection() {
        return connections;
    }

    /** False without a link, or with so much queued on it that summaries are left out. */
    public boolean hasRoom() {
        Link link = link();
        return link != null && link.queuedBytes() < CONGESTED_BYTES;
    }

    /** Whether the controller is behind with this link, and has yet to read what it carried at this time. */
    public boolean stillHolds(long sentMs) {
        return sentMs >= openedMs && !echoes.hasRead(sentMs) && echoes.lagMs() > BEHIND_MS;
    }

    /** What the link brings now was sent no earlier than this. A probe's echo cannot show that, since it overtakes frames. */
    public long framesSinceMs() {
        return echoes.framesSinceMs();
    }

    void handBack(SealedCatalog catalog) {
        requireNonNull(link())
                .send(AgentFrame.newBuilder()
                        .setCatalog(catalog)
                        .setNowMs(clock.nowMs())
                        .build()
                        .toByteArray());
    }

    ShardPresence presence(int shard) {
        return shards.get(shard);
    }

    @Override
    MessageLite frameOf(List<FromSite> messages) {
        return AgentFrame.newBuilder()
                .addAllMessages(messages)
                .setProtocol(SiteProtocol.VERSION)
                .setNowMs(clock.nowMs())
                .build();
    }

    @Override
    MessageLite revocationFrame(List<String> revocations) {
        return AgentFrame.newBuilder().addAllRevocations(revocations).build();
    }

    @Override
    void read(byte[] bytes) throws InvalidProtocolBufferException {
        ControllerFrame frame = ControllerFrame.parseFrom(bytes);
        // A presence comes before any record on a link, and only releases that are too old leave the time out.
        if (frame.hasPresence() && frame.getPresence().getWallMs() == 0) {
            refuse(Release.TOO_OLD);
            return;
        }
        if (frame.hasPresence() && frame.getPresence().getProtocol() != SiteProtocol.VERSION) {
            refuse(SiteProtocol.mismatch(
                    SiteProtocol.VERSION, frame.getPresence().getProtocol()));
            return;
        }
        onRevocations(frame.getRevocationsList());
        if (frame.hasProbeKey()) {
            echoes.onKey(frame.getProbeKey(), requireNonNull(link()).dialled());
        }
        if (frame.hasEcho()) {
            echoes.onEcho(frame.getEcho());
        }
        if (frame.hasPresence()) {
            stallEndedMs = presenceMs != 0 && heardMs() - presenceMs > STALL_MS ? heardMs() : stallEndedMs;
            presenceMs = heardMs();
            id = frame.getPresence().getController();
            shards.clear();
            frame.getPresence().getShardsList().forEach(shard -> shards.put(shard.getShard(), shard));
            // A controller that serves nothing may be alone with a wrong clock.
            if (shards.values().stream().anyMatch(ShardPresence::getServed)) {
                clock.onWallTime(id, frame.getPresence().getWallMs());
            }
        }
        controllers.onFrame(this, frame);
    }

    @Override
    void onLink(boolean up) {
        connections++;
        openedMs = up ? clock.nowMs() : openedMs;
        presenceMs = 0;
        shards.clear();
        topologyVersion = UNKNOWN;
        config = ControllerFrame.getDefaultInstance();
        controllers.review();
    }
}
