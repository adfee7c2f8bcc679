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
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.Question;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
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

    /** TCP repeats a lost segment after 200 ms or more. */
    private static final long STALL_MS = 250;

    /** TCP has then backed off so far that a new link is quicker, once the path is mended. */
    private static final long UNANSWERED_MS = 3_000;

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

    long openedMs;
    private long closedMs;
    private LinkProgress progress;

    /** Of the connections before this one. */
    private long formerProvedMs;

    private long connections;

    /** By site: the revisions that it has sent since the last question. */
    private final Map<Integer, Long> revisions = new TreeMap<>();

    private final List<FromSite> summaries = new ArrayList<>();
    private final List<FromSite> posts = new ArrayList<>();
    private int postBytes;
    private long keysId;
    private long keysDueMs;
    private int batchBytes;
    private long batchBeganMs;

    /** When each of the frames was begun that are in this connection's backlog, or have only just left it. */
    private Queue<Long> backlog = new ArrayDeque<>(0);

    ControllerLink(Address address, SiteClock clock, DatagramPath path, Controllers controllers) {
        super(Identity.Role.CONTROLLER, clock);
        this.address = address;
        this.echoes = new ControllerEchoes(clock);
        this.progress = new LinkProgress(clock);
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
            post(AgentFrame.newBuilder().addAllMessages(posts).setProtocol(SiteProtocol.VERSION), false);
            posts.clear();
            postBytes = 0;
        }
    }

    /** Sends a small frame now, in a datagram unless it is for the link. While datagrams go unanswered, it takes the link too. */
    private void post(AgentFrame.Builder frame, boolean onLink) {
        Link link = link();
        long nowMs = clock.nowMs();
        if (link != null && !path.hasKeys() && nowMs >= keysDueMs) {
            keysDueMs = nowMs + ASK_FOR_KEYS_EVERY_MS;
            frame.setWantsDatagramKeys(true);
        }
        AgentFrame plain =
                frame.setNowMs(nowMs).setLosesDatagrams(path.isLossy()).build();
        boolean inDoubt = path.isInDoubt(plain.getSerializedSize()) && !isOnlySwamped(nowMs);
        byte[] bytes = (inDoubt ? frame.setHearsNoDatagrams(true).build() : plain).toByteArray();
        if (!onLink) {
            path.send(bytes);
        }
        if (link != null && (onLink || (inDoubt && !(frame.hasQuestion() && owesAnswer(nowMs))))) {
            link.send(bytes, frame.hasQuestion() ? Precedence.AHEAD : Precedence.IN_TURN);
            if (frame.hasQuestion()) {
                progress.onAsked(nowMs);
            }
        }
    }

    /** Whether its datagrams are late only because everything is. {@link DatagramDoubt} allows for a shorter queue by itself. */
    private boolean isOnlySwamped(long nowMs) {
        return echoes.queueing.isSwamped(nowMs)
                && echoes.roundTrips().newestMs() > DatagramDoubt.LONGEST_USUAL_WAIT_MS
                && path.hasKeys()
                && !path.isBlocked();
    }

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

    /** A summary tells which site's owner this is, so it waits behind no backlog. No decision waits for link states. */
    @Override
    public void send(FromSite message) {
        Link link = link();
        if (link == null) {
            return;
        }
        if (message.hasAppend() || message.hasClaim()) {
            progress.onSent(clock.nowMs());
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
                && (progress.isOvertaken() || (!backlog.isEmpty() && backlog.element() <= sentMs))
                && progress.lagMs(clock.nowMs())
                        <= Math.min(SiteProtocol.CUT_OFF_MS, STALL_MS + 2 * Math.max(0, heardMs() - sentMs));
    }

    /** Whether the controller has yet to show that it has read what this link carried at this time. */
    public boolean stillHolds(long sentMs) {
        return isLinked() && sentMs >= openedMs && !progress.hasRead(sentMs);
    }

    /** The frame that is being read was sent no earlier than this. */
    public long framesSinceMs() {
        return echoes.framesSinceMs();
    }

    /** Call it at every tick. */
    void keepLinkAlive(boolean owesCatalog, long nowMs) {
        Link link = link();
        if (link == null) {
            return;
        }
        long patienceMs = SiteProtocol.ASK_MS + echoes.roundTrips().newestMs();
        long owedSinceMs = Math.max(progress.unansweredSinceMs(), clock.runningSinceMs(nowMs));
        if (nowMs - owedSinceMs > UNANSWERED_MS + echoes.queueing.graceMs(nowMs)) {
            link.abort();
        } else if (progress.isQuestionDue(owesCatalog, patienceMs, nowMs)
                && !owesAnswer(nowMs)
                && (!isOnlySwamped(nowMs) || nowMs - progress.askedMs() >= SiteProtocol.IDLE_LINK_MS)) {
            ask(true, nowMs);
        } else if (nowMs - echoes.unansweredSinceMs() > patienceMs) {
            askUnlessWithin(SiteProtocol.ASK_MS, nowMs); // so that its return is noticed
        }
    }

    /** A link loses nothing, so behind a question that is overdue there, another only adds to what the controller must catch up on. */
    private boolean owesAnswer(long nowMs) {
        return nowMs - progress.unansweredSinceMs() > echoes.roundTrips().newestMs() + STALL_MS;
    }

    void askUnlessWithin(long gapMs, long nowMs) {
        if (echoes.mayAsk(gapMs, nowMs)) {
            ask(false, nowMs);
        }
    }

    void ask(boolean onLink, long nowMs) {
        if (isReachable()) {
            AgentFrame.Builder frame = AgentFrame.newBuilder()
                    .setQuestion(Question.newBuilder()
                            .setShards(controllers.shardBits())
                            .setLacksLinks(controllers.lacksLinksFor(this, nowMs))
                            .setHeardMs(echoes.controllerMs()));
            // These get no answer of their own, so they go the question's way. A datagram alone would seem lost.
            Consumer<FromSite> way =
                    onLink ? had -> frame.setProtocol(SiteProtocol.VERSION).addMessages(had) : this::post;
            revisions.forEach((site, revision) -> way.accept(
                    FromSite.newBuilder().setSite(site).setHadRevision(revision).build()));
            revisions.clear();
            flushPosts();
            post(frame, onLink);
            if (!onLink) {
                echoes.onAsked(nowMs);
            }
        }
    }

    /** The controller is needed no more. */
    void end() {
        controllers.port.forget(keysId, this);
        path.forget();
        close();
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
        path.forget();
        refuse(KeptSettings.OF_ANOTHER_CLUSTER);
    }

    /** A controller that is killed closes its link, and then says nothing. */
    boolean isInReach() {
        return id != UNKNOWN && (isLinked() || (path.hasKeys() && echoes.heardMs() > closedMs));
    }

    /** See {@link LinkProgress#provedMs}. */
    long linkProvedMs() {
        return Math.max(formerProvedMs, progress.provedMs());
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
    void write(Link link, List<FromSite> messages) {
        link.send(frameOf(messages));
        batchBytes = 0;
        if (!link.hasBacklog()) {
            return;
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
        ControllerFrame frame = ControllerFrame.parseFrom(bytes);
        progress.onFrame();
        path.onLinkSpoke(frame.getEcho().getAgentMs());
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
        if (frame.hasDatagramKeys()) {
            Link link = requireNonNull(link());
            echoes.onNewKeys();
            controllers.port.forget(keysId, this);
            keysId = frame.getDatagramKeys().getId();
            controllers.port.onKeys(keysId, this);
            path.onKeys(frame.getDatagramKeys(), requireNonNull(link.dialled()), link.peer());
        }
        take(frame, false);
    }

    private void take(ControllerFrame frame, boolean byDatagram) {
        long nowMs = clock.nowMs();
        echoes.onHeard(nowMs);
        boolean newest = !frame.hasEcho() || echoes.onEcho(frame.getEcho());
        if (frame.hasEcho() && isLinked() && (!byDatagram || (newest && !path.isOfFormerLink()))) {
            progress.onEcho(frame.getEcho(), byDatagram, frame.hasPresence(), framesSinceMs(), nowMs);
        }
        if (newest && frame.hasPresence()) {
            take(frame.getPresence());
        } else if (newest && frame.getEcho().hasShard()) {
            shards.put(frame.getEcho().getShard().getShard(), frame.getEcho().getShard());
        }
        // One that the controller could not date is left to be repeated, since no early cut may rest on it.
        if (frame.getEcho().getHeldMs() <= ControllerEchoes.LONGEST_HOLD_MS) {
            for (ToSite message : frame.getMessagesList()) {
                if (message.getDeclared().getRevision() > 0) {
                    revisions.merge(message.getSite(), message.getDeclared().getRevision(), Math::max);
                }
            }
        }
        if (byDatagram) {
            controllers.onPost(this, frame, newest);
        } else {
            controllers.onFrame(this, frame, newest);
        }
    }

    private void take(Presence presence) {
        id = presence.getController();
        shards.clear();
        boolean serves = false;
        for (ShardPresence shard : presence.getShardsList()) {
            shards.put(shard.getShard(), shard);
            serves |= shard.getServed();
        }
        // A controller that serves nothing may be alone with a wrong clock.
        if (serves) {
            clock.onWallTime(id, presence.getWallMs());
        }
    }

    @Override
    void onLink(boolean up) {
        connections++;
        if (up) {
            path.onNewLink();
            keysDueMs = clock.nowMs() + ASK_FOR_KEYS_EVERY_MS;
        }
        batchBytes = 0;
        backlog = new ArrayDeque<>(0);
        openedMs = up ? clock.nowMs() : openedMs;
        closedMs = up ? closedMs : clock.nowMs();
        formerProvedMs = linkProvedMs();
        progress = new LinkProgress(clock);
        revisions.clear();
        if (up) {
            echoes.onNewLink();
        }
        shards.clear();
        topologyVersion = UNKNOWN;
        topology = null;
        notice = null;
        catalog = null;
        controllers.onLink(this);
    }
}
