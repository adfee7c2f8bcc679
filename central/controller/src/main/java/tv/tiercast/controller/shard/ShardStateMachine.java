package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.link.HostedShard;
import tv.tiercast.controller.link.ShardInbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.HostedSite;
import tv.tiercast.controller.site.MessageOrigin;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.runtime.Loop;

/**
 * This controller's replica of one shard. It hands each event to the site that it concerns, on the shard's loop. What the log
 * holds depends on who plans, and is left to {@link KeepingShard} and {@link PlanningShard}.
 *
 * @param <S> a site
 * @param <L> a term of leading
 */
public abstract class ShardStateMachine<S extends HostedSite, L extends ShardLeader<S, ?>>
        implements ShardMachine, HostedShard {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);
    private static final long TICK_MS = 250;

    /** The controller around the shard. It hears, on the shard's loop, of changes that agents must be told of. */
    public interface Watcher {
        void onPresenceChanged(int shard);

        void onRemoved(int shard);

        boolean isWarmingUp();
    }

    final Replica replica;
    final NodeContext node;
    final ShardPost post;
    final ShardSites<S> sites;

    @Nullable
    L leadership;

    private final Watcher watcher;
    private final QueryDesk queries;
    private final ShardInbox inbox;
    private final Loop.Timer ticker;
    private volatile ShardPresence presence;
    private volatile ShardGauges gauges = ShardGauges.EMPTY;
    private boolean removed;

    ShardStateMachine(
            Replica replica,
            NodeContext node,
            QueryHandler handler,
            Watcher watcher,
            BiFunction<Integer, SiteHost, S> newSite) {
        this.replica = replica;
        this.node = node;
        this.watcher = watcher;
        this.post = new ShardPost(replica, node, this::endTurn);
        this.sites = new ShardSites<>(replica.shard(), post, id -> newSite.apply(id, post));
        this.queries = new QueryDesk(handler, sites, post, () -> leadership);
        this.inbox = new ShardInbox(replica.loop(), this::onAgentMessages, node.counters());

        this.presence = ShardPresence.newBuilder().setShard(replica.shard()).build();
        // A tick visits every site. With unequal periods, those of shards that share a thread seldom fall together.
        this.ticker = replica.loop().every(TICK_MS - replica.shard() % 12, MILLISECONDS, this::tick);
    }

    abstract L newLeadership();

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

    @Override
    public void onSettingsChanged() {
        replica.loop().execute(() -> {
            if (!removed) {
                post.beginTurn();
                sites.all().forEach(HostedSite::push);
                endTurn();
            }
        });
    }

    /**
     * Each step decodes a chunk, and the last puts all the sites in place.
     *
     * @param decoder gives a site's replicated part, or null for a chunk that completes none
     */
    <T> List<Runnable> restore(
            List<ByteString> chunks, Function<ByteString, @Nullable T> decoder, BiFunction<T, SiteHost, S> toSite) {
        post.beginTurn();
        stopLeading();
        List<T> logs = new ArrayList<>();
        List<Runnable> steps = new ArrayList<>();
        chunks.forEach(chunk ->
                steps.add(() -> Optional.ofNullable(decoder.apply(chunk)).ifPresent(logs::add)));
        steps.add(() -> {
            post.beginTurn();
            sites.replaceAll(Lists.transform(logs, log -> toSite.apply(log, post)));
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
        watcher.onPresenceChanged(replica.shard());
        if (leadership != null && !isCurrent(leadership)) {
            stopLeading();
        }

        if (leadership == null && replica.ready()) {
            leadership = newLeadership();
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

        stopLeading();
        watcher.onRemoved(replica.shard());
    }

    public void onPeerMessage(int from, PeerMessage message) {
        post.beginTurn();
        switch (message.getKindCase()) {
            case DECLARE -> onDeclare(from, message.getDeclare());
            case QUERY -> queries.onQuery(from, message.getQuery());
            case PASSED_ON -> onSiteMessage(new MessageOrigin(null, from), message.getPassedOn(), true);
            case PASS_BACK -> {
                S site = sites.find(message.getPassBack().getSite());
                if (site != null) {
                    site.onPassBack(message.getPassBack());
                }
            }
            default -> LOG.warn("Controller {} sent a message of an unknown kind", from);
        }
        endTurn();
    }

    private void onAgentMessages(AgentLink link, List<FromSite> messages, boolean withStates) {
        if (removed) {
            return;
        }
        post.beginTurn();
        MessageOrigin origin = new MessageOrigin(link, Replica.NOBODY);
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

    private boolean onSiteMessage(MessageOrigin origin, FromSite message, boolean withStates) {
        S site = sites.find(message.getSite());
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
            S site = sites.find(item.getDeclaration().getSite());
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
        for (S site : sites.all()) {
            site.tick();
            consider(site);
        }
        gauges = ShardGauges.of(leadership != null, sites.all());
        node.chronicler().onTick(sites, node.clock().likeliestMs(), post.hasQuorum(), leadership != null);
        endTurn();
    }

    private void consider(S site) {
        if (leadership != null) {
            leadership.consider(site);
        } else if (site.awaitsCut()) {
            replica.watchLeaderClosely();
        }
    }

    void endTurn() {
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

    boolean isCurrent(L held) {
        return replica.ready() && replica.term() == held.term();
    }

    void stopLeading() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
            post.setLeading(false);
        }
    }
}
