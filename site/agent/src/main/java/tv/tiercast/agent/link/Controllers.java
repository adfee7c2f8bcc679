package tv.tiercast.agent.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.protocol.CatalogFetcher;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.Redialer.BackOff;
import tv.tiercast.runtime.SiteSet;

/** A lane's links to the controllers. It starts from a few seeds, and follows the cluster's topology to the replicas of its sites' shards. */
public final class Controllers {
    /** Hears the controllers. */
    public interface Listener {
        void onSiteMessage(ControllerLink from, ToSite message);

        /** Runs on the worker before {@link #onConfig}, which should then take no time. */
        default void prepare(NetworkConfig config) {}

        void onConfig(NetworkConfig config);

        /** The catalog to keep for controllers that lose it. */
        default void onKeptCatalog(SealedCatalogs catalog) {}

        void onRoutesChanged();

        /** Whether all the sites have other owners, which are alive. Those go first in a herd of callers. */
        boolean onlyStandsBy();

        /** Whether those owners also give no cause for doubt, so that the lane needs no lease. */
        boolean mayRest();

        /** For each site, that of the cluster to which it belongs. */
        Stream<OptionalLong> foundings();

        default void onTopology(Topology topology) {}
    }

    /** After so long without a shard's service, all controllers are dialled, since its replicas may have moved. */
    private static final long SEARCH_AFTER_MS = 3_000;

    private static final long ANSWERED_SEARCH_AFTER_MS = 60_000;

    /** Dials of a controller that has just died would take a lane's time in the midst of the failover. */
    private static final BackOff OWNERS_REDIALS = new BackOff(500, 1_000, 0.5);

    private static final BackOff STANDBYS_REDIALS = new BackOff(1_000, 3_000, 0.5);

    record Fetched(CatalogNotice notice, NetworkConfig config) {}

    private final Network network;
    private final Loop loop;
    private final SiteClock clock;
    private final UnaryOperator<Address> routes;

    private final Listener listener;
    private final SiteSet sites;
    final ControllerPort port;
    private final ControlLoss loss = new ControlLoss();
    private final KeptCatalog catalog = new KeptCatalog();
    private final CatalogFetcher<ControllerLink> fetcher;
    private boolean hasCatalog;
    private List<ControllerLink> links = List.of();
    private List<ShardRoute> shards;

    /** Those that hold any of the sites. */
    private List<ShardRoute> own = List.of();

    private long shardBits;
    private boolean searching;
    private Topology topology = Topology.getDefaultInstance();

    /** Catalogs are unpacked on the worker. */
    public Controllers(
            ControllerPort port,
            Executor worker,
            SiteClock clock,
            SiteSet sites,
            UnaryOperator<Address> routes,
            Listener listener) {
        this.port = port;
        this.network = port.network;
        this.loop = port.loop;
        this.clock = clock;
        this.routes = routes;
        this.listener = listener;
        this.fetcher = new CatalogFetcher<>(loop, worker, new Catalogs());
        this.shards = List.of(new ShardRoute(0, new ShardContact(clock, clock.nowMs())));
        this.sites = sites;
    }

    public void start(List<Address> seeds) {
        links = seeds.stream().distinct().map(this::dial).toList();
    }

    public ShardRoute shardOf(int site) {
        return shards.get(site % shards.size());
    }

    /** Puts the questions that are due. Call it when it says, and at least every 100 ms. */
    public long ask(long nowMs) {
        long dueMs = Long.MAX_VALUE;
        boolean lost = false;
        boolean resting = listener.mayRest();
        for (ShardRoute shard : inUse()) {
            shard.contact().setResting(resting, nowMs);
            dueMs = Math.min(dueMs, shard.ask(nowMs));
            if (shard.isBroken()) {
                review();
            }
            lost |= mayHaveMoved(shard.contact(), nowMs);
        }
        boolean fetching = false;
        for (ControllerLink link : links) {
            boolean owes = fetcher.owesCatalog(link);
            link.keepLinkAlive(owes, nowMs);
            fetching |= owes;
        }
        if (fetching) {
            fetcher.advanceAll();
        }
        if (lost != searching && !own.isEmpty()) {
            searching = lost;
            relink();
        }
        return dueMs;
    }

    /** A search doubles every controller's links, so it waits longer while a replica answers. That one would tell of a move. */
    private boolean mayHaveMoved(ShardContact shard, long nowMs) {
        long unservedMs = nowMs - Math.max(shard.servedMs(), clock.runningSinceMs(nowMs));
        boolean answers = !searching && shard.hasAnsweringReplica(SEARCH_AFTER_MS, nowMs);
        return unservedMs > (answers ? ANSWERED_SEARCH_AFTER_MS : SEARCH_AFTER_MS);
    }

    /** The open links, to all controllers together. */
    public int linkCount() {
        return (int) links.stream().filter(link -> link.link() != null).count();
    }

    public void flush(long nowMs) {
        for (ControllerLink link : links) {
            link.flushPosts();
            link.flush(nowMs);
        }
    }

    /** Whether no link has kept up for any of this controller's shards. */
    boolean lacksLinksFor(ControllerLink replica, long nowMs) {
        boolean any = false;
        for (ShardRoute shard : shards) {
            if (shard.replicas().contains(replica)) {
                if (!shard.contact().isUnheard(clock.runningSinceMs(nowMs), nowMs)) {
                    return false;
                }
                any = true;
            }
        }
        return any;
    }

    /** The controllers that only their links reach. */
    public List<Address> blockedToDatagrams() {
        return links.stream()
                .filter(link -> link.isLinked() && link.path.isBlocked())
                .map(link -> link.address)
                .toList();
    }

    /** See {@link ControlLoss}. */
    public boolean haveLostManyDatagrams() {
        return loss.hasBeenHeavy(clock.nowMs());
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

    long shardBits() {
        return shardBits;
    }

    /** @param newest no later frame has overtaken it, so that it speaks of the present */
    void onFrame(ControllerLink from, ControllerFrame frame, boolean newest) {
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
        if (frame.hasTopology()) {
            onHeard(from);
        }
        onPost(from, frame, newest);
    }

    /** Takes the part of a frame that a datagram may have too. */
    void onPost(ControllerLink from, ControllerFrame frame, boolean newest) {
        // Before the messages, whose sites may act on the lease at once.
        if (newest && frame.hasPresence()) {
            onHeard(from);
        } else if (newest && frame.getEcho().hasShard()) {
            onHeardOf(frame.getEcho().getShard().getShard(), from);
        }
        for (ToSite message : frame.getMessagesList()) {
            fetcher.onMessage(from, message);
        }
    }

    /** Before the first topology, one shard stands for all. */
    private List<ShardRoute> inUse() {
        return own.isEmpty() ? shards : own;
    }

    private void onHeardOf(int number, ControllerLink from) {
        if (number >= 0 && number < shards.size()) {
            ShardRoute shard = shards.get(number);
            shard.heard(from, clock.nowMs());
            if (shard.review()) {
                listener.onRoutesChanged();
            }
        }
    }

    private void onHeard(ControllerLink from) {
        inUse().forEach(shard -> shard.heard(from, clock.nowMs()));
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

    /** The link has opened or closed. */
    void onLink(ControllerLink link) {
        fetcher.onClose(link);
        review();
    }

    private void review() {
        boolean changed = false;
        for (ShardRoute shard : own) {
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
        topology = next;
        if (own.isEmpty() || shards.size() != next.getShardCount()) {
            long servedMs = inUse().get(0).contact().servedMs();
            shards = IntStream.range(0, next.getShardCount())
                    .mapToObj(number -> new ShardRoute(number, new ShardContact(clock, servedMs)))
                    .toList();
            own = sites.stream().mapToObj(this::shardOf).distinct().toList();
            shardBits = own.stream()
                    .mapToLong(shard -> SiteProtocol.bitOf(shard.number))
                    .reduce(0, (a, b) -> a | b);
        }
        relink();
        listener.onTopology(next);
    }

    private void relink() {
        Map<Topology.Controller, ControllerLink> wanted = new LinkedHashMap<>();
        for (Topology.Controller controller : topology.getControllersList()) {
            if (searching
                    || own.stream().anyMatch(shard -> controller.getShardsList().contains(shard.number))) {
                wanted.put(controller, linkTo(controller));
            }
        }
        List<ControllerLink> before = links;
        links = List.copyOf(wanted.values());
        for (ShardRoute shard : own) {
            shard.setReplicas(wanted.entrySet().stream()
                    .filter(entry -> entry.getKey().getShardsList().contains(shard.number))
                    .map(Map.Entry::getValue)
                    .toList());
        }
        before.stream().filter(link -> !links.contains(link)).forEach(ControllerLink::end);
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

    private boolean areAllPathsLate() {
        return links.stream().allMatch(link -> link.path.isLate());
    }

    private ControllerLink dial(Address address) {
        ControllerLink link = new ControllerLink(
                address, clock, new DatagramPath(network, port.socket, clock, loss, this::areAllPathsLate), this);
        link.dial(
                network,
                new Redialer(
                        network,
                        routes.apply(address),
                        loop,
                        SiteProtocol.DEAD_LINK_MS,
                        new Redialer.Advice() {
                            @Override
                            public BackOff backOff() {
                                return listener.onlyStandsBy() ? STANDBYS_REDIALS : OWNERS_REDIALS;
                            }
                        },
                        network.paced(link)));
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
