package tv.tiercast.controller.link;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Question;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;

/** An agent as one handshake has shown it: its link, and the datagrams that may outlive that. Any thread may send to it. */
public final class AgentLink {
    private static final Logger LOG = LoggerFactory.getLogger(AgentLink.class);

    /** An agent this far behind is dropped; it dials again, and is then sent what it lacks. */
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    /** However often an agent asks, its shards repeat a revision no more often. */
    private static final long LEAST_REPEAT_GAP_MS = 30;

    private final Link link;
    private final Counters counters;
    private final Int2LongOpenHashMap savedRevisions = new Int2LongOpenHashMap();
    private final SealDoubts doubts;
    private volatile boolean open = true;
    private volatile boolean linked = true;
    private volatile long closedMs = Long.MIN_VALUE;
    private volatile long configVersion;
    private byte @Nullable [] refusal;

    /** Its lane's rounds since the link's last frame. */
    int silentRounds;

    /** Those that wait for their answers. */
    final AtomicInteger catalogRequests = new AtomicInteger();

    /** The shards that it has asked about, by {@link SiteProtocol#bitOf}. */
    volatile long shardBits = LinkLane.ALL_SHARDS;

    /** As its last question said. */
    volatile boolean lacksLinks;

    final AgentChannel channel = new AgentChannel();

    /** As it last said. Until it has, it may hear none. */
    volatile boolean hearsNoDatagrams = true;

    /** The newest time that the agent has sent by any way and by the link, and when we read the former. */
    private record Heard(long agentMs, long linksAgentMs, long atMs) {}

    private volatile Heard heard;
    private volatile long linkHeardMs;
    private final AtomicLong framesSent = new AtomicLong();

    /** By site: the revisions that it has been sent, and has not confirmed. */
    private final Map<Integer, Long> unconfirmed = new ConcurrentHashMap<>(0);

    private long repeatedMs = Long.MIN_VALUE;

    public AgentLink(Link link, Counters counters, Settings settings) {
        this.doubts = new SealDoubts(settings);
        this.link = link;
        this.counters = counters;
        this.linkHeardMs = link.loop().nowMs();
        this.heard = new Heard(0, 0, linkHeardMs);
    }

    /** Call it for each frame, while holding this. */
    void onHeard(long agentMs, boolean byDatagram, long nowMs) {
        Heard last = heard;
        long linksMs = byDatagram ? last.linksAgentMs : Math.max(last.linksAgentMs, agentMs);
        heard = agentMs >= last.agentMs
                ? new Heard(agentMs, linksMs, nowMs)
                : new Heard(last.agentMs, linksMs, last.atMs);
        linkHeardMs = byDatagram ? linkHeardMs : nowMs;
    }

    /** When its newest frame came, by any way that lets it serve its sites. */
    public long heardMs() {
        return lacksLinks ? linkHeardMs : heard.atMs;
    }

    long linkSilentMs() {
        return link.loop().nowMs() - linkHeardMs;
    }

    /** Dates a frame that is about to be sent. */
    Echo.Builder echo() {
        Heard last = heard;
        long nowMs = link.loop().nowMs();
        return Echo.newBuilder()
                .setAgentMs(last.agentMs)
                .setHeldMs(last.agentMs == 0 ? 0 : nowMs - last.atMs)
                .setControllerMs(nowMs)
                .setLinkFrames(linked ? framesSent.get() : Long.MAX_VALUE)
                .setLinkLagMs(last.agentMs - last.linksAgentMs);
    }

    /** For a frame that takes the link without {@link #send}. */
    byte[] counted(byte[] frame) {
        framesSent.incrementAndGet();
        return frame;
    }

    public void awaitConfirmation(int site, long revision) {
        if (revision > 0) {
            unconfirmed.put(site, revision);
        }
    }

    void onConfirmed(int site, long revision) {
        unconfirmed.remove(site, revision);
    }

    /** Whether the agent had read on past the last repeat when it asked. One that is only slow needs no more. */
    synchronized boolean hasPassedLastRepeat(Question question) {
        return question.getHeardMs() >= repeatedMs;
    }

    /** The sites whose revisions should be sent again now. */
    synchronized Collection<Integer> takeRepeats(long nowMs) {
        if (unconfirmed.isEmpty() || nowMs < repeatedMs + LEAST_REPEAT_GAP_MS) {
            return List.of();
        }
        repeatedMs = nowMs;
        return unconfirmed.keySet();
    }

    /** Whether anything may still reach it. */
    public boolean isOpen() {
        return open;
    }

    /** Whether {@link #send} reaches it. */
    public boolean isLinked() {
        return open && linked;
    }

    /** Whether the link has closed, and no earlier than this. */
    public boolean hasClosedSince(long sinceMs) {
        return closedMs >= sinceMs;
    }

    /** Sends a frame that may be lost, repeated or overtaken: in a datagram if it can, or else on the link. */
    public void post(byte[] frame) {
        if (open && (!channel.send(frame) || hearsNoDatagrams)) {
            send(frame);
        }
    }

    Identity peer() {
        return link.peer();
    }

    public SealDoubts doubts() {
        return doubts;
    }

    public void send(byte[] frame) {
        send(frame, Link.Precedence.IN_TURN);
    }

    /** Whether it has sent a frame in the last second. */
    public boolean isSpeaking() {
        return isLinked() && linkSilentMs() <= 1_000;
    }

    /** Whether a presence would overtake something. */
    public boolean hasBacklog() {
        return link.hasBacklog();
    }

    void send(byte[] frame, Link.Precedence precedence) {
        if (link.queuedBytes() > MAX_QUEUED_BYTES) {
            drop("it does not read what it is sent");
        } else if (isLinked()) {
            link.send(counted(frame), precedence);
        }
    }

    /** Of the newest catalog that has been named on it; 0 if none has. */
    public long configVersion() {
        return configVersion;
    }

    void nameCatalog(byte[] frame, long version) {
        send(frame);
        configVersion = version;
    }

    boolean mayServe(int site) {
        return link.peer().is(Identity.Role.AGENT, site);
    }

    /** A claim names its agent's certificate on our word, never on the agent's. */
    FromSite vouchFor(FromSite message) {
        if (!message.hasAttach()) {
            return message;
        }
        Identity agent = link.peer();
        return message.toBuilder()
                .setAttach(message.getAttach().toBuilder()
                        .setCertificate(agent.certificate())
                        .setCertificateEndsWallS(
                                agent.serial().isEmpty() ? 0 : agent.expires().getEpochSecond()))
                .build();
    }

    String certificate() {
        return link.peer().name();
    }

    /** Whether a message is more than a routine append or summary. Call it once for each, on the link's loop. */
    boolean isUrgent(FromSite message) {
        if (message.hasAppend()) {
            SiteAppend append = message.getAppend();
            return savedRevisions.put(message.getSite(), append.getSavedRevision()) != append.getSavedRevision()
                    || Steps.changeBudget(append.getStepsList())
                    || message.getRelay();
        }
        return !message.hasSummary() || message.hasClaim() || message.hasHello() || message.hasLinkStates();
    }

    void drop(String cause) {
        if (open) {
            LOG.warn("Dropping the link from {}: {}", link.peer().name(), cause);
            counters.count(Counter.AGENTS_DROPPED);
            close();
        }
    }

    /** Its datagrams may still pass, so its keys stay. */
    void dropLink(String cause) {
        if (isLinked()) {
            LOG.warn("Dropping the link from {}: {}", link.peer().name(), cause);
            counters.count(Counter.AGENTS_DROPPED);
            onClosed();
        }
        link.abort();
    }

    void close() {
        open = false;
        link.close();
    }

    /** Nothing more is heard or said on this link, except why. */
    void refuse(int site, String cause) {
        LOG.error("Refusing {}: {}", link.peer().name(), cause);
        ToSite.Builder error = ToSite.newBuilder().setSite(site).setError(cause);
        refusal = ControllerFrame.newBuilder().addMessages(error).build().toByteArray();
        open = false;
    }

    /** An agent that heard nothing would dial again, and be served until it next showed its release. */
    void repeatRefusal() {
        if (refusal != null && link.queuedBytes() == 0) {
            link.send(counted(refusal));
        }
    }

    void closeIfUnlinked() {
        if (!linked) {
            open = false;
        }
    }

    void onClosed() {
        closedMs = linked ? link.loop().nowMs() : closedMs;
        linked = false;
        if (!channel.hasAddress()) {
            open = false;
        }
    }
}
