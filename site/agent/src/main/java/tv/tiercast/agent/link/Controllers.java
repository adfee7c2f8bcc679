package tv.tiercast.agent.link;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tv.tiercast.protocol.CatalogFetcher;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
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

        /** Runs on the worker before {@link #onConfig}, which should then take no time. */
        void prepare(NetworkConfig config);

        void onConfig(NetworkConfig config);

        /** The catalog to keep for controllers that lose it. */
        void onKeptCatalog(SealedCatalogs catalog);

        void onRoutesChanged();

        /** For each site, that of the cluster to which it belongs. */
        Stream<OptionalLong> foundings();

        void onTopology(Topology topology);
    }

    record Fetched(CatalogNotice notice, NetworkConfig config) {}

    private final Network network;
    private final Loop loop;
    private final SiteClock clock;
    private final UnaryOperator<Address> routes;

    private final Listener listener;
    private final DatagramPort probes;
    private final ControlLoss loss = new ControlLoss();
    private final KeptCatalog catalog = new KeptCatalog();
    private final CatalogFetcher<ControllerLink> fetcher;
    private boolean hasCatalog;
    private List<ControllerLink> links = List.of();
    private List<ShardRoute> shards;
    private Topology topology = Topology.getDefaultInstance();

    /** Catalogs are unpacked on the worker. */
    public Controllers(
            Network network,
            Loop loop,
            Executor worker,
            SiteClock clock,
            UnaryOperator<Address> routes,
            Listener listener) {

        this.network = network;
        this.loop = loop;
        this.clock = clock;
        this.routes = routes;
        this.listener = listener;
        this.fetcher = new CatalogFetcher<>(loop, worker, new Catalogs());
        this.shards = List.of(new ShardRoute(0, clock.nowMs()));
        this.probes = network.bindForChannels(
                new Address("0.0.0.0", 0), loop, (from, data, length) -> onDatagram(data, length));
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
            link.flushPosts();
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
        catalog.onSaved(saved).ifPresent(fetcher::inherit);
        links.forEach(this::handBackTo);
        keepCatalogsOf(links);
    }

    public Optional<NetworkConfig> keptCatalog() {
        return catalog.get().getCatalogsList().stream().findFirst().map(SealedCatalog::getConfig);
    }

    void onFrame(ControllerLink from, ControllerFrame frame) {
        // The sites may learn whose they are, from the forwarder or by a grant, after the notice has come.
        CatalogNotice notice = frame.hasCatalog() ? frame.getCatalog() : from.notice;
        if (notice != null && (frame.hasCatalog() || frame.hasPresence())) {
            if (!isOurs(notice) && listener.foundings().anyMatch(OptionalLong::isPresent)) {
                from.refuseAnotherCluster();
                return;
            }
            from.notice = notice;
            if (frame.hasCatalog()) {
                handBackTo(from);
            } else if (catalog.isOfAnotherCluster(notice) && isOurs(notice)) {
                keepCatalogsOf(List.of(from));
            }
        }
        from.topology = frame.hasTopology() ? frame.getTopology() : from.topology;
        fetcher.onFrame(from, frame);
        // An agent that could open no site must not yet claim one, and so learns of no replicas.
        if (hasCatalog || !fetcher.awaitsCatalogOf(from)) {
            takeTopology(from);
        }
        shards.forEach(ShardRoute::listen);
        for (ToSite message : frame.getMessagesList()) {
            fetcher.onMessage(from, message);
        }
        if (frame.hasPresence() || frame.hasTopology()) {
            onHeard(from);
        }
    }

    private void onHeard(ControllerLink from) {
        shards.forEach(shard -> shard.heard(from, from.heardMs()));
        review();
    }

    /** The newest among those in reach wins, not the newest ever seen: a restored cluster counts from lower. */
    private void takeTopology(ControllerLink from) {
        Topology sent = from.topology;
        if (sent != null) {
            from.topology = null;
            from.topologyVersion = sent.getVersion();
            if (links.stream().allMatch(link -> link.topologyVersion <= sent.getVersion())) {
                follow(sent);
            }
        }
    }

    private boolean isOurs(CatalogNotice notice) {
        return listener.foundings().anyMatch(OptionalLong.of(notice.getFounding())::equals);
    }

    private boolean isNewest(Fetched fetched) {
        return links.stream()
                .allMatch(link ->
                        link.catalog == null || link.catalog.config.getVersion() <= fetched.config.getVersion());
    }

    private void handBackTo(ControllerLink link) {
        Optional.ofNullable(link.notice).flatMap(catalog::lackedBy).ifPresent(link::handBack);
    }

    private void keepCatalogsOf(List<ControllerLink> some) {
        for (ControllerLink link : some) {
            Fetched named = link.catalog;
            if (named != null
                    && isNewest(named)
                    && (!catalog.isOfAnotherCluster(named.notice) || isOurs(named.notice))) {
                catalog.onNewest(named.notice, named.config);
            }
        }
        listener.onKeptCatalog(catalog.get());
    }

    private void onDatagram(byte[] data, int length) {
        links.forEach(link -> link.echoes.onDatagram(data, length));
        links.forEach(link -> link.onDatagram(data, length));
        shards.forEach(ShardRoute::listen);
    }

    /** The link has opened or closed. */
    void onLink(ControllerLink link) {
        fetcher.onClose(link);
        review();
    }

    private void review() {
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
        ControllerLink link = new ControllerLink(address, clock, new DatagramPath(network, probes, clock, loss), this);
        link.dial(network, routes.apply(address), loop, network.paced(link));
        return link;
    }

    private final class Catalogs implements CatalogFetcher.Listener<ControllerLink> {
        @Override
        public void ask(ControllerLink link, CatalogRequest request) {
            link.ask(request);
        }

        @Override
        public void prepare(NetworkConfig config) {
            listener.prepare(config);
        }

        @Override
        public void onCatalog(ControllerLink link, CatalogNotice notice, NetworkConfig config) {
            Fetched fetched = new Fetched(notice, config);
            link.catalog = fetched;
            hasCatalog = true;
            if (isNewest(fetched)) {
                listener.onConfig(config);
            }
            keepCatalogsOf(List.of(link));
            if (link.topology != null) {
                takeTopology(link);
                onHeard(link);
            }
        }

        @Override
        public void onMessage(ControllerLink link, ToSite message) {
            listener.onSiteMessage(link, message);
        }
    }
}
