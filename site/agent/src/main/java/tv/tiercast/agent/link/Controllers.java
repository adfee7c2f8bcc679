package tv.tiercast.agent.link;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** A lane's links to the controllers. It starts from a few seeds and follows the cluster's topology from there. */
public final class Controllers {
    /** Hears the controllers. */
    public interface Listener {
        void onSiteMessage(ControllerLink from, ToSite message);

        void onConfig(NetworkConfig config);

        /** The catalog to keep for controllers that lose it. */
        void onKeptCatalog(SealedCatalogs catalog);

        void onRoutesChanged();

        /** For each site, that of the cluster to which it belongs. */
        Stream<OptionalLong> foundings();

        void onTopology(Topology topology);
    }

    private final Network network;
    private final Loop loop;
    private final SiteClock clock;
    private final UnaryOperator<Address> routes;

    private final Listener listener;
    private final DatagramPort probes;
    private final KeptCatalog catalog = new KeptCatalog();
    private List<ControllerLink> links = List.of();
    private List<ShardRoute> shards;
    private Topology topology = Topology.getDefaultInstance();

    public Controllers(Network network, Loop loop, SiteClock clock, UnaryOperator<Address> routes, Listener listener) {

        this.network = network;
        this.loop = loop;
        this.clock = clock;
        this.routes = routes;
        this.listener = listener;
        this.shards = List.of(new ShardRoute(0, clock.nowMs()));
        this.probes = network.bind(new Address("0.0.0.0", 0), loop, (from, data, length) -> onDatagram(data, length));
        probes.markAsControl();
    }

    public void start(List<Address> seeds) {
        links = seeds.stream().distinct().map(this::dial).toList();
    }

    public ShardRoute shardOf(int site) {
        return shards.get(site % shards.size());
    }

    /** Call it at every tick. */
    public void probe(long nowMs) {
        for (ShardRoute shard : shards) {
            shard.probe(probes, nowMs);
        }
    }

    public void flush(long nowMs) {
        for (ControllerLink link : links) {
            link.flush(nowMs);
        }
    }

    public Optional<NetworkConfig> inheritedCatalog() {
        return catalog.inherited();
    }

    public boolean keepsCatalog() {
        return catalog.get().getCatalogsCount() > 0;
    }

    /** Takes the catalog that an earlier agent left with the forwarder. */
    public void onSavedCatalog(SealedCatalogs saved) {
        catalog.onSaved(saved);
        compareCatalogs(links);
    }

    public Optional<NetworkConfig> keptCatalog() {
        return catalog.get().getCatalogsList().stream().findFirst().map(SealedCatalog::getConfig);
    }

    void onFrame(ControllerLink from, ControllerFrame frame) {
        // The sites may learn whose they are, from the forwarder or by a grant, after the configuration has come.
        ControllerFrame config = frame.hasConfig() ? frame : from.config;
        boolean judged = config.hasConfig() && (frame.hasConfig() || frame.hasPresence());
        if (judged && !isOurs(config) && listener.foundings().anyMatch(OptionalLong::isPresent)) {
            from.refuseAnotherCluster();
            return;
        }
        // The newest among those in reach wins, not the newest ever seen: a restored cluster counts from lower.
        if (frame.hasTopology()) {
            from.topologyVersion = frame.getTopology().getVersion();
            if (links.stream().allMatch(link -> link.topologyVersion <= from.topologyVersion)) {
                follow(frame.getTopology());
            }
        }
        if (frame.hasConfig()) {
            from.config = frame.toBuilder().clearMessages().build();
            if (hasNewestConfig(from)) {
                listener.onConfig(frame.getConfig());
            }
            compareCatalogs(List.of(from));
        } else if (judged && catalog.isOfAnotherCluster(config) && isOurs(config)) {
            compareCatalogs(List.of(from));
        }
        shards.forEach(ShardRoute::listen);
        for (ToSite message : frame.getMessagesList()) {
            listener.onSiteMessage(from, message);
        }
        if (frame.hasPresence() || frame.hasTopology()) {
            shards.forEach(shard -> shard.heard(from, from.heardMs()));
            review();
        }
    }

    private boolean isOurs(ControllerFrame config) {
        return listener.foundings().anyMatch(OptionalLong.of(config.getFounding())::equals);
    }

    private boolean hasNewestConfig(ControllerLink from) {
        long version = from.config.getConfig().getVersion();
        return links.stream().allMatch(link -> link.config.getConfig().getVersion() <= version);
    }

    private void compareCatalogs(List<ControllerLink> with) {
        for (ControllerLink link : with) {
            if (link.config.hasConfig() && (!catalog.isOfAnotherCluster(link.config) || isOurs(link.config))) {
                catalog.onFrame(link.config, hasNewestConfig(link), link::handBack);
            }
        }
        listener.onKeptCatalog(catalog.get());
    }

    private void onDatagram(byte[] data, int length) {
        links.forEach(link -> link.echoes.onDatagram(data, length));
        shards.forEach(ShardRoute::listen);
    }

    void review() {
        boolean changed = false;
        for (ShardRoute shard : shards) {
            changed |= shard.review();
        }
        if (changed) {
            listener.onRoutesChanged();
        }
    }

    private void follow(Topology next) {
        if (next.equals(topology) || next.getShardCount() < 1 || next.getControllersCount() == 0) {
            return;
        }
        Map<Topology.Controller, ControllerLink> wanted = new LinkedHashMap<>();
        next.getControllersList().forEach(controller -> wanted.put(controller, linkTo(controller)));
        List<ControllerLink> before = links;
        links = List.copyOf(wanted.values());
        topology = next;
        if (shards.size() != next.getShardCount()) {
            List<ShardRoute> made = new ArrayList<>();
            for (int number = 0; number < next.getShardCount(); number++) {
                made.add(new ShardRoute(number, shards.get(0).servedMs()));
            }
            shards = made;
        }
        for (int number = 0; number < shards.size(); number++) {
            int shard = number;
            shards.get(shard)
                    .setReplicas(wanted.entrySet().stream()
                            .filter(entry -> entry.getKey().getShardsList().contains(shard))
                            .map(Map.Entry::getValue)
                            .toList());
        }
        before.stream().filter(link -> !links.contains(link)).forEach(ControllerLink::close);
        listener.onTopology(next);
    }

    /** A seed that already reaches the controller is kept, whatever name it goes by. */
    private ControllerLink linkTo(Topology.Controller controller) {
        Address address = Address.parse(controller.getSiteAddress());
        for (ControllerLink link : links) {
            if (link.link() != null && link.id == controller.getId()) {
                return link;
            }
        }
        return links.stream()
                .filter(link -> link.address.equals(address))
                .findFirst()
                .orElseGet(() -> dial(address));
    }

    private ControllerLink dial(Address address) {
        ControllerLink link = new ControllerLink(address, clock, this);
        link.dial(network, routes.apply(address), loop, network.paced(link));
        return link;
    }
}
