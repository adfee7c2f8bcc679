package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.format.ImagePieces;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.link.AgentOutbox;
import tv.tiercast.controller.link.CommitRounds;
import tv.tiercast.controller.link.HostedShard;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.MessageOrigin;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.runtime.Loop;

/** This controller's replica of one shard. It hands each event to the site that it concerns, on the shard's loop. */
public final class ShardStateMachine implements ShardMachine, HostedShard {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);
    private static final long TICK_MS = 250;

    /** Other threads tell the agents of a shard. They stop vouching for one that has not ticked for this long. */
    private static final long STUCK_MS = 1_500;

    /** A loop that takes this long over a turn is short of CPU. */
    private static final long BUSY_TURN_MS = 15;

    /** The controller around the shard. It hears, on the shard's loop, of changes that agents must be told of. */
    public interface Watcher {
        void onPresenceChanged(int shard);

        void onRemoved(int shard);
    }

    private final Replica replica;
    private final NodeContext node;
    private final ShardPost post;
    private final ShardSites sites;
    private final Watcher watcher;
    private final QueryDesk queries;
    private final ShardInbox inbox;
    private final OwnerRollCall rollCall;
    private final Loop.Timer ticker;
    private final RecentLongest turnTimes = new RecentLongest();
    private final EarlyWrites earlyWrites = new EarlyWrites();
    private volatile ShardPresence presence;
    private volatile long tickedMs;
    private volatile ShardGauges gauges = ShardGauges.EMPTY;
    private @Nullable ShardLeader leadership;
    private boolean removed;

    public ShardStateMachine(
            Replica replica, NodeContext node, CommitRounds rounds, QueryHandler handler, Watcher watcher) {
        this.replica = replica;
        this.node = node;
        this.watcher = watcher;
        this.post = new ShardPost(replica, node, new AgentOutbox(this::presence), this::endTurn);
        this.sites = new ShardSites(replica.shard(), post);
        this.queries = new QueryDesk(replica.loop(), handler, sites, post, () -> leadership);
        this.inbox = new ShardInbox(replica.loop(), rounds, this::onAgentMessages, node.counters());
        this.rollCall = new OwnerRollCall(replica.shard(), sites, post);

        this.presence = ShardPresence.newBuilder().setShard(replica.shard()).build();
        this.tickedMs = replica.loop().nowMs();
        // A tick visits every site. With unequal periods, those of shards that share a thread seldom fall together.
        this.ticker = replica.loop().every(TICK_MS - replica.shard() % 12, MILLISECONDS, this::tick);
    }

    @Override
    public int number() {
        return replica.shard();
    }

    @Override
    public ShardInbox inbox() {
        return inbox;
    }

    @Override
    public ShardPresence presence() {
        boolean stuck = replica.loop().nowMs() - tickedMs > STUCK_MS;
        return stuck ? presence.toBuilder().setServed(false).setBusy(true).build() : presence;
    }

    /** As of its loop's last turn, since a query should wait for a slow shard. Any thread may call it. */
    public boolean hadQuorum() {
        return presence.getServed();
    }

    /** Any thread may call it. */
    public ShardGauges gauges() {
        return gauges;
    }

    @Override
    public void onSettingsChanged() {
        replica.loop().execute(() -> {
            if (!removed) {
                post.beginTurn();
                sites.all().forEach(StoredSite::push);
                endTurn();
            }
        });
    }

    @Override
    public void repeatRevisions(AgentLink link, Collection<Integer> ids) {
        post.after(0, () -> {
            for (int id : ids) {
                StoredSite site = removed ? null : sites.find(id);
                if (site != null) {
                    site.repeatRevision(link);
                }
            }
        });
    }

    @Override
    public boolean lacksClients() {
        return rollCall.lacksLinks();
    }

    @Override
    public void apply(long index, ByteString bytes) {
        post.beginTurn();
        ShardLeader proposer = leadership != null && isCurrent(leadership) ? leadership : null;
        ShardEntry entry = proposer != null ? proposer.nextToApply() : Formats.entry(bytes);
        for (SiteStep step : entry.getStepsList()) {
            sites.findOrCreate(step.getSite()).log().inherit(index, step);
        }
        List<StoredSite> changed = new ArrayList<>();
        for (SiteWrite write : entry.getWritesList()) {
            StoredSite site = sites.findOrCreate(write.getSite());
            if (site.apply(index, write, entry)) {
                changed.add(site);
            }
            if (proposer != null) {
                site.writes().onApplied(write);
            }
        }
        changed.forEach(StoredSite::afterEntry);
        if (proposer != null) {
            proposer.onApplied();
        }
        endTurn();
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        return sites.known().stream()
                .map(StoredSite::log)
                .filter(log -> !log.isBlank())
                .map(log -> ImagePieces.of(log::image))
                .toList();
    }

    /** Each step decodes a chunk, and the last puts all the sites in place. */
    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        post.beginTurn();
        stopLeading();
        ImagePieces pieces = new ImagePieces();
        List<SiteLog> logs = new ArrayList<>();
        List<Runnable> steps = new ArrayList<>();
        chunks.forEach(chunk -> steps.add(() -> {
            SiteImage image = pieces.add(chunk);
            if (image != null) {
                logs.add(new SiteLog(image, node.clock().likeliestMs()));
            }
        }));
        steps.add(() -> {
            post.beginTurn();
            sites.replaceAll(logs);
        });
        return steps;
    }

    @Override
    public void onRoleChange() {
        ShardPresence.Builder next = ShardPresence.newBuilder()
                .setShard(replica.shard())
                .setTerm(replica.term())
                .setServed(replica.served());
        presence = (replica.leader() == Replica.NOBODY ? next : next.setLeader(replica.leader())).build();
        if (leadership != null && !isCurrent(leadership)) {
            stopLeading();
        }

        if (leadership == null && replica.ready()) {
            leadership = new ShardLeader(replica, node, post, inbox);
            post.setLeading(true);
            inbox.setLeading(true);
            node.counters().count(Counter.LEADERSHIPS_GAINED);
            tick();
            earlyWrites.drain(post.nowMs(), this::onSiteMessage);
            endTurn();
        }
        // Agents ask for all else. Thousands would repeat their work for each word of an election.
        if (leadership != null) {
            watcher.onPresenceChanged(replica.shard());
        }
    }

    @Override
    public void onRemoved() {
        removed = true;
        ticker.cancel();

        stopLeading();
        watcher.onRemoved(replica.shard());
    }

    public void onPeerMessage(int from, PeerMessage message) {
        post.beginTurn();
        switch (message.getKindCase()) {
            case DECLARE -> onDeclare(from, message.getDeclare());
            case QUERY -> onQuery(from, message.getQuery());
            case PASSED_ON -> onSiteMessage(new MessageOrigin(null, from), message.getPassedOn());
            case HEARD_OWNERS -> rollCall.onHeard(message.getHeardOwners());
            case PASS_BACK -> {
                StoredSite site = sites.find(message.getPassBack().getSite());
                if (site != null) {
                    site.onPassBack(message.getPassBack());
                }
            }
            default -> LOG.warn("Controller {} sent a message of an unknown kind", from);
        }
        endTurn();
    }

    private void onQuery(int caller, ShardQuery query) {
        if (query.getForPorts()) {
            if (leadership != null) {
                PortsDesk.onCall(caller, query, sites, post, leadership);
            }
        } else {
            queries.onQuery(caller, query);
        }
    }

    private void onAgentMessages(AgentLink link, List<FromSite> messages) {
        if (removed) {
            return;
        }
        post.beginTurn();
        MessageOrigin origin = new MessageOrigin(link, Replica.NOBODY);
        for (FromSite message : messages) {
            if (!onSiteMessage(origin, message)) {
                String error = "site " + message.getSite() + " is not in the cluster's configuration";
                post.outbox()
                        .add(
                                link,
                                ToSite.newBuilder().setSite(message.getSite()).setError(error));
            }
        }
        endTurn();
    }

    private boolean onSiteMessage(MessageOrigin origin, FromSite message) {
        StoredSite site = sites.find(message.getSite());
        if (site != null) {
            site.onMessage(origin, message);
            if (leadership != null && message.getAppend().getStepsCount() > 0) {
                leadership.lineUp(site); // steps make no revision due
            } else {
                consider(site);
            }
            if (leadership == null && replica.leader() == node.id()) {
                earlyWrites.offer(origin, message, post.nowMs());
            }
        }
        return site != null;
    }

    private void onDeclare(int caller, Declare declare) {
        // This replica tells the site of a cut, so the leader must hear of it too.
        if (declare.getUnreachedList().contains(replica.leader())) {
            Declare.Builder passed = declare.toBuilder().clearUnreached();
            passed.getItemsBuilderList().forEach(item -> item.setOrigin(caller));
            post.tellLeader(PeerMessage.newBuilder().setDeclare(passed));
        }
        for (Declare.Item item : declare.getItemsList()) {
            // The caller has checked the site, so if it is unknown here a repeat will find it.
            StoredSite site = sites.find(item.getDeclaration().getSite());
            if (site != null) {
                site.onDeclaration(caller, declare.getCall(), item);
                consider(site);
            }
        }
    }

    private void tick() {
        post.beginTurn();
        if (leadership != null) {
            leadership.readClock();
        }
        boolean late = turnTimes.longestMs(post.nowMs()) >= BUSY_TURN_MS;
        presence = presence.toBuilder()
                .setCommitMs(leadership == null ? 0 : leadership.commitMs())
                .setBusy(late || (leadership != null && leadership.outlastsDisks()))
                .build();
        sites.setBusy(late);
        long tickMs = post.nowMs();
        tickedMs = tickMs;
        earlyWrites.forgetOld(tickMs);
        if (replica.isBehind()) {
            return;
        }
        post.after(0, () -> turnTimes.add(post.nowMs() - tickMs, post.nowMs()));
        boolean wantsNews = node.chronicler().wantsNews() && post.hasQuorum();
        for (StoredSite site : sites.all()) {
            site.tick();
            if (wantsNews && node.fleet().hasSite(site.id())) {
                site.lookForNews(sites);
            }
            consider(site);
        }
        rollCall.tick();
        gauges = ShardGauges.of(leadership != null, sites.all());
        node.chronicler().onTick(sites, node.clock().likeliestMs(), post.hasQuorum(), leadership != null);
        endTurn();
    }

    private void consider(StoredSite site) {
        if (leadership != null) {
            leadership.consider(site);
        } else if (site.awaitsCut()) {
            replica.watchLeaderClosely();
        }
    }

    private void endTurn() {
        post.endTurn();
        List<Runnable> unproven = post.takeAwaitingProof();
        if (leadership != null) {
            if (!unproven.isEmpty()) {
                leadership.afterProof(() -> {
                    post.beginTurn();
                    unproven.forEach(Runnable::run);
                    endTurn();
                });
            }
            leadership.schedule();
        }
    }

    private boolean isCurrent(ShardLeader held) {
        return replica.ready() && replica.term() == held.term();
    }

    private void stopLeading() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
            post.setLeading(false);
            inbox.setLeading(false);
            sites.known().forEach(site -> site.writes().clear());
        }
    }
}
