package tv.tiercast.lab.synthetic;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.CatalogFetcher;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Redialer;

/** One lane's links to the listed controllers, and what they say of who holds and leads each shard. */
final class ControllerLinks implements LinkHandler {
    private static final long SILENCE_MS = 3000;
    private static final long HEARTBEAT_MS = 200;

    interface Listener {
        default void onCatalog(NetworkConfig config) {}

        default void onNewLink(int controller) {}

        default void onNewLeader(int shard) {}

        default void onMessage(ToSite message) {}
    }

    private final Listener sites;
    private final CatalogFetcher<Link> fetcher;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Map<Integer, AgentFrame.Builder> frames = new TreeMap<>();
    private final Map<Integer, ShardPresence> leaders = new HashMap<>();
    private final Map<Integer, List<Integer>> replicas = new HashMap<>();
    private final Map<Integer, Long> sentMs = new HashMap<>();
    private Topology topology = Topology.getDefaultInstance();

    ControllerLinks(Loop loop, Listener sites) {
        this.fetcher = new CatalogFetcher<>(loop, loop, new Catalogs());
        this.sites = sites;
    }

    void dial(Network network, Loop loop, List<Address> controllers) {
        controllers.forEach(address -> new Redialer(network, address, loop, SILENCE_MS, network.paced(this)));
    }

    int count() {
        return links.size();
    }

    /** -1 until a controller has been heard. */
    int shardOf(int site) {
        return topology.getShardCount() == 0 ? -1 : site % topology.getShardCount();
    }

    void toLeader(FromSite message) {
        ShardPresence shard = leaders.get(shardOf(message.getSite()));
        if (shard != null) {
            add(shard.getLeader(), message);
        }
    }

    long diskMs(int site) {
        ShardPresence leader = leaders.getOrDefault(shardOf(site), ShardPresence.getDefaultInstance());
        return leader.getBusy() ? 0 : leader.getCommitMs();
    }

    boolean isLeaderBusy(int site) {
        return leaders.getOrDefault(shardOf(site), ShardPresence.getDefaultInstance())
                .getBusy();
    }

    void toReplica(int controller, FromSite message) {
        if (replicas.getOrDefault(shardOf(message.getSite()), List.of()).contains(controller)) {
            add(controller, message);
        }
    }

    void toReplicas(FromSite message) {
        replicas.getOrDefault(shardOf(message.getSite()), List.of()).forEach(replica -> add(replica, message));
    }

    /** Sends what has gathered, and a heartbeat where one is due, as an agent does. */
    void flush() {
        frames.forEach((controller, frame) -> {
            Link link = links.get(controller);
            if (link != null) {
                long nowMs = link.loop().nowMs();
                if (frame.getMessagesCount() > 0 || nowMs - sentMs.getOrDefault(controller, 0L) >= HEARTBEAT_MS) {
                    link.send(frame.setProtocol(SiteProtocol.VERSION)
                            .setNowMs(nowMs)
                            .build()
                            .toByteArray());
                    sentMs.put(controller, nowMs);
                }
            }
            frame.clear();
        });
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] bytes) {
        ControllerFrame frame = parse(bytes);
        if (frame.getTopology().getVersion() > topology.getVersion()) {
            onTopology(frame.getTopology());
        }
        fetcher.onFrame(link, frame);
        if (frame.hasPresence()) {
            int controller = frame.getPresence().getController();
            if (!link.equals(links.put(controller, link))) {
                frames.put(controller, AgentFrame.newBuilder());
                sites.onNewLink(controller);
            }
            frame.getPresence().getShardsList().forEach(shard -> onPresence(controller, shard));
        }
        frame.getMessagesList().forEach(message -> fetcher.onMessage(link, message));
        flush();
    }

    @Override
    public void onClose(Link link) {
        links.values().remove(link);
        fetcher.onClose(link);
    }

    private void onTopology(Topology newest) {
        topology = newest;
        replicas.clear();
        for (Topology.Controller controller : newest.getControllersList()) {
            for (int shard : controller.getShardsList()) {
                replicas.computeIfAbsent(shard, unused -> new ArrayList<>()).add(controller.getId());
            }
        }
    }

    private void onPresence(int controller, ShardPresence shard) {
        @Nullable ShardPresence known = leaders.get(shard.getShard());
        if (shard.hasLeader() && (known == null || shard.getTerm() > known.getTerm())) {
            leaders.put(shard.getShard(), shard);
            sites.onNewLeader(shard.getShard());
        } else if (known != null && known.getLeader() == controller) {
            leaders.put(
                    shard.getShard(),
                    known.toBuilder()
                            .setCommitMs(shard.getCommitMs())
                            .setBusy(shard.getBusy())
                            .build());
        }
    }

    private void add(int controller, FromSite message) {
        frames.computeIfAbsent(controller, unused -> AgentFrame.newBuilder()).addMessages(message);
    }

    private static ControllerFrame parse(byte[] bytes) {
        try {
            return ControllerFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a controller sent a malformed frame", e);
        }
    }

    private final class Catalogs implements CatalogFetcher.Listener<Link> {
        @Override
        public void ask(Link link, CatalogRequest request) {
            link.send(AgentFrame.newBuilder().setWantCatalog(request).build().toByteArray());
        }

        @Override
        public void onCatalog(Link link, CatalogNotice notice, NetworkConfig catalog) {
            sites.onCatalog(catalog);
        }

        @Override
        public void onMessage(Link link, ToSite message) {
            sites.onMessage(message);
        }
    }
}
