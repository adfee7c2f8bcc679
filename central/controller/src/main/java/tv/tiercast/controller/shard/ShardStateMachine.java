package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.link.HostedShard;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.LogStep;
import tv.tiercast.controller.site.ReplicatedSite;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.ledger.RejectedRecordException;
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

    /** The controller around the shard. It hears, on the shard's loop, of changes that agents must be told of. */
    public interface Watcher {
        void onPresenceChanged(int shard);

        void onRemoved(int shard);

        boolean isWarmingUp();
    }

    private final Replica replica;
    private final NodeContext node;
    private final Watcher watcher;
    private final ShardPost post;
    private final ShardSites sites;
    private final QueryDesk queries;
    private final ShardInbox inbox;
    private final PutOffEntries putOff;
    private final Loop.Timer ticker;
    private @Nullable ShardScheduler leadership;
    private volatile ShardPresence presence;
    private volatile ShardGauges gauges = ShardGauges.EMPTY;
    private boolean removed;

    public ShardStateMachine(Replica replica, NodeContext node, QueryHandler handler, Watcher watcher) {
        this.replica = replica;
        this.node = node;
        this.watcher = watcher;
        this.post = new ShardPost(replica, node);
        this.sites = new ShardSites(replica.shard(), post);
        this.queries = new QueryDesk(handler, sites, post);
        this.inbox = new ShardInbox(replica.loop(), this::onAgentMessages, node.counters());
        this.putOff = new PutOffEntries(replica.loop(), this::applyAsFollower);
        this.presence = ShardPresence.newBuilder().setShard(replica.shard()).build();
        // A tick visits every site. With unequal periods, those of shards that share a thread seldom fall together.
        this.ticker = replica.loop().every(TICK_MS - replica.shard() % 12, MILLISECONDS, this::tick);
    }

    @Override
    public ShardInbox inbox() {
        return inbox;
    }

    @Override
    public ShardPresence presence() {
        return presence;
    }

    /** Any thread may call it. */
    public ShardGauges gauges() {
        return gauges;
    }

    /** Copies one of the sites that have viewers, if there is any. Any thread may call it. */
    public void copySite(int number, Consumer<Optional<Specimen>> receiver) {
        replica.loop().execute(() -> receiver.accept(sites.withViewers(number).map(Specimen::of)));
    }

    /** Passes new ticket keys and overrides on, without waiting for the next tick. Any thread may call it. */
    public void onKeysChanged() {
        replica.loop().execute(() -> {
            if (!removed) {
                post.beginTurn();
                sites.all().forEach(ReplicatedSite::push);
                endTurn();
            }
        });
    }

    @Override
    public void apply(long index, ByteString entry) {
        if (leadership != null && isCurrent(leadership)) {
            applySteps(index, leadership.nextToApply());
            leadership.onApplied();
            endTurn();
        } else {
            putOff.add(index, entry);
        }
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        putOff.applyAll();
        return sites.capture();
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        post.beginTurn();
        stopLeading();
        putOff.clear();
        return sites.restore(chunks, post::beginTurn);
    }

    @Override
    public void onRoleChange() {
        ShardPresence.Builder next = ShardPresence.newBuilder()
                .setShard(replica.shard())
                .setTerm(replica.term())
                .setServed(replica.served());
        presence = (replica.leader() == Replica.NOBODY ? next : next.setLeader(replica.leader())).build();
        watcher.onPresenceChanged(replica.shard());
        if (leadership != null && !isCurrent(leadership)) {
            stopLeading();
        }
        // The last leader may not have sent these records, and its successor must not plan on an old ledger.
        putOff.hurry();
        if (leadership == null && replica.ready()) {
            putOff.applyAll();
            leadership = new ShardScheduler(replica, node, post, inbox);
            post.setLeading(true);
            node.counters().count(Counter.LEADERSHIPS_GAINED);
            tick();
        }
    }

    @Override
    public boolean isWarmingUp() {
        return watcher.isWarmingUp();
    }

    @Override
    public long size() {
        return gauges.viewers();
    }

    @Override
    public void onRemoved() {
        removed = true;
        ticker.cancel();
        putOff.clear();
        stopLeading();
        watcher.onRemoved(replica.shard());
    }

    public void onPeerMessage(int from, PeerMessage message) {
        post.beginTurn();
        switch (message.getKindCase()) {
            case DECLARE -> onDeclare(from, message.getDeclare());
            case QUERY -> queries.onQuery(from, message.getQuery(), leadership);
            case PASSED_ON -> onSiteMessage(new ReplicatedSite.Origin(null, from), message.getPassedOn(), true);
            case PASS_BACK -> {
                ReplicatedSite site = sites.find(message.getPassBack().getSite());
                if (site != null) {
                    site.onPassBack(message.getPassBack());
                }
            }
            default -> LOG.warn("Controller {} sent a message of an unknown kind", from);
        }
        endTurn();
    }

    private void applyAsFollower(ByteString entry, long index) {
        applySteps(index, Formats.steps(entry));
        endTurn();
    }

    private void applySteps(long index, List<LogStep> steps) {
        post.beginTurn();
        for (LogStep step : steps) {
            ReplicatedSite site = sites.findOrCreate(step.encoded().getSite());
            try {
                site.apply(index, step);
            } catch (RejectedRecordException e) {
                LOG.error("A committed record was rejected, as it is on every replica: {}", e.getMessage());
                node.counters().count(Counter.RECORDS_REJECTED);
                if (leadership != null) {
                    leadership.onRejected(site);
                }
            }
        }
    }

    private void onAgentMessages(AgentLink link, List<FromSite> messages, boolean withStates) {
        if (removed) {
            return;
        }
        post.beginTurn();
        ReplicatedSite.Origin origin = new ReplicatedSite.Origin(link, Replica.NOBODY);
        for (FromSite message : messages) {
            if (!onSiteMessage(origin, message, withStates)) {
                String error = "site " + message.getSite() + " is not in the cluster's configuration";
                post.outbox()
                        .add(
                                link,
                                ToSite.newBuilder().setSite(message.getSite()).setError(error));
            }
        }
        endTurn();
    }

    private boolean onSiteMessage(ReplicatedSite.Origin origin, FromSite message, boolean withStates) {
        ReplicatedSite site = sites.find(message.getSite());
        if (site != null) {
            site.onMessage(origin, message, withStates);
            consider(site);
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
            ReplicatedSite site = sites.find(item.getDeclaration().getSite());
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
        presence = presence.toBuilder()
                .setCommitMs(leadership == null ? 0 : leadership.commitMs())
                .build();
        for (ReplicatedSite site : sites.all()) {
            site.tick();
            consider(site);
        }
        gauges = ShardGauges.of(leadership != null, sites.all());
        node.chronicler().onTick(sites, node.clock().likeliestMs(), post.hasQuorum(), leadership != null);
        endTurn();
    }

    private void consider(ReplicatedSite site) {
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

    private boolean isCurrent(ShardScheduler held) {
        return replica.ready() && replica.term() == held.term();
    }

    private void stopLeading() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
            post.setLeading(false);
        }
    }
}
