package tv.tiercast.agent.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Link.Precedence;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SealedChannel;

/** A lane's link to one controller, and what that controller last said on it. */
public final class ControllerLink extends BatchedLink<FromSite> {
    static final int UNKNOWN = -1;
    private static final long CONGESTED_BYTES = 4 << 20;

    /** A controller speaks every 100 ms, and TCP repeats a lost segment after 200 ms or more. */
    private static final long STALL_MS = SiteProtocol.UNHEARD_MS;

    /** Longer than a heartbeat, its echo and a usual round trip take together. */
    private static final long BEHIND_MS = 500;

    /** A frame is read only when it is whole, so its first messages should not wait for many more. */
    private static final int FULL_FRAME_BYTES = 16 << 10;

    /** It leaves room for what a frame has beside its messages. */
    private static final int FULL_POST_BYTES = SealedChannel.MAX_FRAME_BYTES - 48;

    private static final int MESSAGE_HEADER_BYTES = 3;
    private static final long ASK_FOR_KEYS_EVERY_MS = 1_000;

    /** The longest that the last pieces of a frame are taken to be on their way. */
    private static final long LAST_PIECES_MS = 1_000;

    final Address address;
    final ControllerEchoes echoes;
    final DatagramPath path;
    private final Controllers controllers;
    private final Int2ObjectMap<ShardPresence> shards = new Int2ObjectOpenHashMap<>();
    int id = UNKNOWN;
    long topologyVersion = UNKNOWN;
    /** The last that it has sent, until that is followed. */
    @Nullable
    Topology topology;

    /** The last that it has sent. */
    @Nullable
    CatalogNotice notice;

    /** The last catalog that it has named and that has come. */
    Controllers.@Nullable Fetched catalog;

    long stallEndedMs;
    long openedMs;
    private long presenceMs;
    private long connections;

    private final List<FromSite> summaries = new ArrayList<>();
    private final List<FromSite> posts = new ArrayList<>();
    private int postBytes;
    private long keysDueMs;
    private int batchBytes;
    private long batchBeganMs;

    /** When each of the frames was begun that are in this connection's backlog, or have only just left it. */
    private Queue<Long> backlog = new ArrayDeque<>(0);

    ControllerLink(Address address, SiteClock clock, DatagramPath path, Controllers controllers) {
        super(Identity.Role.CONTROLLER, clock);
        this.address = address;
        this.echoes = new ControllerEchoes(clock);
        this.path = path;
        this.controllers = controllers;
        shards.defaultReturnValue(ShardPresence.getDefaultInstance());
    }

    /** Changes whenever the link opens or closes, which may have lost messages. */
    public long connection() {
        return connections;
    }

    /** False without a link, or with so much unread on it that summaries are left out. */
    public boolean hasRoom() {
        Link link = link();
        return link != null && link.carrier().queuedBytes() < CONGESTED_BYTES;
    }

    public boolean isLinked() {
        return link() != null;
    }

    /** Whether anything can be posted. That needs no link. */
    public boolean isReachable() {
        return link() != null || path.hasKeys();
    }

    public static boolean fitsADatagram(FromSite message) {
        return message.getSerializedSize() <= FULL_POST_BYTES;
    }

    /** Queues a message that fits a datagram until {@link #flushPosts}. It must get an answer, and may be lost, repeated or overtaken. */
    public void post(FromSite message) {
        if (postBytes + message.getSerializedSize() > FULL_POST_BYTES) {
            flushPosts();
        }
        postBytes += MESSAGE_HEADER_BYTES + message.getSerializedSize();
        posts.add(message);
    }

    void flushPosts() {
        if (!posts.isEmpty()) {
            post(AgentFrame.newBuilder().addAllMessages(posts).setProtocol(SiteProtocol.VERSION));
            posts.clear();
            postBytes = 0;
        }
    }

    /** Sends a small frame now, in a datagram. While datagrams go unanswered, it takes the link too. */
    void post(AgentFrame.Builder frame) {
        Link link = link();
        long nowMs = clock.nowMs();
        if (link != null && !path.hasKeys() && nowMs >= keysDueMs) {
            keysDueMs = nowMs + ASK_FOR_KEYS_EVERY_MS;
            frame.setWantsDatagramKeys(true);
        }
        boolean byLink = link != null && path.isInDoubt();
        byte[] bytes = frame.setNowMs(nowMs).setHearsNoDatagrams(byLink).build().toByteArray();
        path.send(bytes);
        if (link != null && byLink) {
            link.send(bytes, frame.getMessagesCount() == 0 ? Precedence.AHEAD : Precedence.IN_TURN);
        }
    }

    /** Takes any datagram, which may be another controller's. */
    void onDatagram(byte[] data, int length) {
        byte[] frame = path.open(data, length);
        try {
            if (frame != null) {
                take(ControllerFrame.parseFrom(frame), true);
            }
        } catch (InvalidProtocolBufferException e) {
            path.forget(); // it is then asked on the link, which is closed if it does the same there
        }
    }

    /** A summary shows that its site's owner is alive, so it waits behind no backlog. No decision waits for link states. */
    @Override
    public void send(FromSite message) {
        Link link = link();
        if (link == null) {
            return;
        }
        if (message.hasSummary() && link.hasBacklog()) {
            if (summaries.isEmpty()) {
                link.loop().execute(this::sendSummariesAhead);
            }
            summaries.add(message);
        } else if (message.getLinkStates().getViewerCount() > 0) {
            flush(clock.nowMs());
            if (link.queuedBytes() < CONGESTED_BYTES) {
                link.send(frameOf(List.of(message)), Precedence.BEHIND);
            }
        } else {
            addToBatch(message);
        }
    }

    /**
     * Whether what was sent at this time, or its answer, is in a backlog that is moving. A copy on any link would then only
     * fill a thin path further. The longer the link has gone on since, the longer it may stall.
     */
    public boolean isStillCarrying(long sentMs) {
        return link() != null
                && sentMs >= openedMs
                && (echoes.overtook() || (!backlog.isEmpty() && backlog.element() <= sentMs))
                && echoes.lagMs() <= Math.min(SiteProtocol.CUT_OFF_MS, STALL_MS + 2 * Math.max(0, heardMs() - sentMs));
    }

    /** Whether the controller is behind with this link, and has yet to read what it carried at this time. */
    public boolean stillHolds(long sentMs) {
        return sentMs >= openedMs && !echoes.hasRead(sentMs) && echoes.lagMs() > BEHIND_MS;
    }

    /** What the link brings now was sent no earlier than this. A probe's echo cannot show that, since it overtakes frames. */
    public long framesSinceMs() {
        return echoes.framesSinceMs();
    }

    void handBack(SealedCatalog kept) {
        sendAlone(AgentFrame.newBuilder().setCatalog(kept));
    }

    void ask(CatalogRequest request) {
        sendAlone(AgentFrame.newBuilder().setWantCatalog(request));
    }

    private void sendAlone(AgentFrame.Builder frame) {
        requireNonNull(link()).send(frame.setNowMs(clock.nowMs()).build().toByteArray());
    }

    /** The sites are then cut off, and so keep what they have. */
    void refuseAnotherCluster() {
        requireNonNull(link())
                .send(AgentFrame.newBuilder().setOfAnotherCluster(true).build().toByteArray());
        echoes.forgetKey();
        path.forget();
        refuse(KeptSettings.OF_ANOTHER_CLUSTER);
    }

    ShardPresence presence(int shard) {
        return shards.get(shard);
    }

    private void addToBatch(FromSite message) {
        if (batchBytes + message.getSerializedSize() > FULL_FRAME_BYTES) {
            flush(clock.nowMs());
        }
        if (batchBytes == 0) {
            batchBeganMs = message.hasFigures() ? clock.nowMs() : message.getNowMs();
        }
        batchBytes += message.getSerializedSize();
        super.send(message);
    }

    private void sendSummariesAhead() {
        Link link = link();
        if (link != null) {
            link.send(frameOf(summaries), Precedence.AHEAD);
        }
        summaries.clear();
    }

    @Override
    boolean write(Link link, List<FromSite> messages) {
        link.send(frameOf(messages), messages.isEmpty() ? Precedence.AHEAD : Precedence.IN_TURN);
        batchBytes = 0;
        if (messages.isEmpty() || !link.hasBacklog()) {
            return true;
        }
        Queue<Long> frames = backlog;
        long queuedMs = link.loop().nowMs();
        Long beganMs = batchBeganMs;
        frames.add(beganMs);
        link.afterWriting(() -> link.loop()
                .schedule(
                        Math.min(LAST_PIECES_MS, link.loop().nowMs() - queuedMs),
                        MILLISECONDS,
                        () -> frames.remove(beganMs)));
        return false;
    }

    private byte[] frameOf(List<FromSite> messages) {
        return AgentFrame.newBuilder()
                .addAllMessages(messages)
                .setProtocol(SiteProtocol.VERSION)
                .setNowMs(clock.nowMs())
                .build()
                .toByteArray();
    }

    @Override
    MessageLite revocationFrame(List<String> revocations) {
        return AgentFrame.newBuilder().addAllRevocations(revocations).build();
    }

    @Override
    void read(byte[] bytes) throws InvalidProtocolBufferException {
        take(ControllerFrame.parseFrom(bytes), false);
    }

    private void take(ControllerFrame frame, boolean byDatagram) {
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
        if (frame.hasDatagramKeys() && !byDatagram) {
            Link link = requireNonNull(link());
            path.onKeys(frame.getDatagramKeys(), requireNonNull(link.dialled()), link.peer());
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
        if (up) {
            path.forget();
            keysDueMs = clock.nowMs() + ASK_FOR_KEYS_EVERY_MS;
            if (path.lastId() != 0) {
                sendAlone(AgentFrame.newBuilder().setFormerDatagramKeys(path.lastId()));
            }
        }
        batchBytes = 0;
        backlog = new ArrayDeque<>(0);
        openedMs = up ? clock.nowMs() : openedMs;
        presenceMs = 0;
        shards.clear();
        topologyVersion = UNKNOWN;
        topology = null;
        notice = null;
        catalog = null;
        controllers.onLink(this);
    }
}
