package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.link.HostedShard;
import tv.tiercast.controller.link.Inbox;
import tv.tiercast.controller.link.WriteLog;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.site.Site;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.runtime.Loop;

/** This controller's replica of one shard. It hands each event to the site that it concerns, on the shard's loop. */
public final class Shard implements ShardMachine, HostedShard {
    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
    private static final long TICK_MS = 250;

    /** Hears, on the shard's loop, of changes that agents must be told of. */
    public interface Watcher {
        void onPresenceChanged();

        void onRemoved(int shard);
    }

    private final Replica replica;
    private final NodeContext node;
    private final Watcher watcher;
    private final ShardPost post;
    private final ShardSites sites;
    private final QueryDesk queries;
    private final Inbox inbox;
    private final Planning planning;
    private final Loop.Timer ticker;

    private volatile ShardPresence presence;
    private volatile ShardGauges gauges = ShardGauges.EMPTY;
    private boolean removed;

    public Shard(Replica replica, NodeContext node, QueryHandler handler, Watcher watcher) {
        this.replica = replica;
        this.node = node;
        this.watcher = watcher;
        this.post = new ShardPost(replica, node);
        this.sites = new ShardSites(replica.shard(), post);
        this.queries = new QueryDesk(handler, sites, post);
        this.inbox = new Inbox(replica.loop(), this::onAgentMessages, node.counters());
        this.planning = new Planning(replica.loop(), node, post, inbox);
        this.presence = ShardPresence.newBuilder().setShard(replica.shard()).build();
        this.ticker = replica.loop().every(TICK_MS, MILLISECONDS, this::tick);
    }

    @Override
    public Inbox inbox() {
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

    /** The shard's Raft group holds no state: sites order their own records. */
    @Override
    public void apply(long index, ByteString entry) {}

    @Override
    public List<Supplier<ByteString>> capture() {
        return List.of();
    }

    @Override
    public void restore(List<ByteString> chunks) {}

    @Override
    public void onRoleChange() {
        ShardPresence.Builder next = ShardPresence.newBuilder()
                .setShard(replica.shard())
                .setTerm(replica.term())
                .setServed(replica.served());
        presence = (replica.leader() == Replica.NOBODY ? next : next.setLeader(replica.leader())).build();
        watcher.onPresenceChanged();
        if (replica.ready() && !post.isLeading()) {
            node.counters().count(Counter.LEADERSHIPS_GAINED);
        }
        post.setLeading(replica.ready());
    }

    @Override
    public void onRemoved() {
        removed = true;
        ticker.cancel();
        post.setLeading(false);
        watcher.onRemoved(replica.shard());
    }

    public void onPeerMessage(int from, PeerMessage message) {
        post.beginTurn();
        switch (message.getKindCase()) {
            case DECLARE -> onDeclare(from, message.getDeclare());
            case QUERY -> queries.onQuery(from, message.getQuery());
            default -> LOG.warn("Controller {} sent a message of an unknown kind", from);
        }
        endTurn();
    }

    private void onAgentMessages(AgentLink link, List<FromSite> messages, boolean withStates) {
        if (removed) {
            return;
        }
        post.beginTurn();
        for (FromSite message : messages) {
            Site site =
                    WriteLog.isWrite(message) ? sites.findOrCreate(message.getSite()) : sites.find(message.getSite());
            if (site != null) {
                site.onMessage(link, message, withStates);
                planning.consider(site);
            } else {
                String error = "site " + message.getSite() + " is not in the cluster's configuration";
                post.outbox()
                        .add(
                                link,
                                ToSite.newBuilder().setSite(message.getSite()).setError(error));
            }
        }
        endTurn();
    }

    private void onDeclare(int caller, Declare declare) {
        for (Declare.Item item : declare.getItemsList()) {
            // The caller has checked the site, so if it is unknown here a repeat will find it.
            Site site = sites.find(item.getDeclaration().getSite());
            if (site != null) {
                site.onDeclaration(caller, declare.getCall(), item);
                planning.consider(site);
            }
        }
    }

    private void tick() {
        post.beginTurn();
        planning.readClock();
        for (Site site : sites.all()) {
            site.tick();
            planning.consider(site);
        }
        gauges = ShardGauges.of(post.isLeading(), sites.all());
        endTurn();
    }

    private void endTurn() {
        post.endTurn();
        planning.schedule();
    }
}
