package tv.tiercast.api.service;

import static java.util.stream.Collectors.toMap;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.RestartRequest;
import tv.tiercast.api.model.RestartVerdict;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.storage.DiskWatch;

/** Whether the other nodes would carry a restart of one. Alarms that a restart does not touch, such as a shortage, do not count. */
public final class RestartSafety {
    /** By then a standby has been briefed, and viewers have checked in with it. */
    private static final long STANDBY_READY_S = 15;

    /** What a site says of its nodes may be this old, and so from before the last restart. */
    private static final Duration SITE_NEWS = Duration.ofSeconds(3);

    /** By then a disk that had hung before the call has been silent for long enough, and its node's word of that has come. */
    private static final Duration SITE_DISK_NEWS = SITE_NEWS.plusMillis(1_500 + DiskWatch.DOUBTED_AFTER_MS);

    private static final Duration CONTROLLER_DISK_NEWS = Duration.ofMillis(1_500 + DiskWatch.DOUBTED_AFTER_MS);

    private static final long LEAST_DISK_BYTES = 16L << 20;
    private static final String FILE_REFUSED =
            "a node has refused a file, and may not start with it; see file_refused in the status";

    private record Obstacle(String words, List<Integer> sites) {}

    private final Backend backend;
    private final FleetQueries fleet;

    public RestartSafety(Backend backend, FleetQueries fleet) {
        this.backend = backend;
        this.fleet = fleet;
    }

    public RestartVerdict judge(RestartRequest request) {
        return switch (request.getRole()) {
            case "controller" ->
                verdict(
                        onFreshNews(() -> ofController(member(request.getWhich())), () -> await(CONTROLLER_DISK_NEWS)),
                        "Its shards fail over to the other controllers.");
            case "agent" ->
                verdict(
                        onFreshNews(() -> ofSites(request.getWhich(), RestartSafety::ofAgent), () -> await(SITE_NEWS)),
                        "Restart only one agent of these sites. Where it is the owner, its standby takes over.");
            case "forwarder" ->
                verdict(
                        onFreshNews(
                                () -> ofSites(request.getWhich(), RestartSafety::ofForwarder),
                                () -> await(SITE_DISK_NEWS)),
                        "Nobody can join or move until it is back. A Linux bridge keeps pictures running for about 250 s;"
                                + " byte counters deliver nothing meanwhile.");
            default ->
                throw new BadInputException(
                        "the role is controller, agent or forwarder, not '" + request.getRole() + "'");
        };
    }

    private List<Obstacle> ofController(int id) {
        return ofController(
                        id,
                        backend.directory(),
                        backend.cluster().status(),
                        backend.operator().vitals())
                .stream()
                .map(words -> new Obstacle(words, List.of()))
                .toList();
    }

    /** Each shard that it holds must keep two other replicas that have caught up, and whose disks take writes. */
    static List<String> ofController(
            int id, Directory directory, ClusterStatus status, Map<Integer, NodeVitals> vitals) {
        Map<String, List<Integer>> shardsByObstacle = new LinkedHashMap<>();
        for (int shard = Cluster.NO_SHARD; shard < directory.shardCount(); shard++) {
            String obstacle = ofReplica(id, shard, directory, status, vitals);
            if (obstacle != null) {
                shardsByObstacle
                        .computeIfAbsent(obstacle, unused -> new ArrayList<>())
                        .add(shard);
            }
        }
        List<String> obstacles = new ArrayList<>();
        shardsByObstacle.forEach((obstacle, groups) -> {
            SiteSet shards = SiteSet.of(groups.stream().mapToInt(shard -> shard).filter(shard -> shard >= 0));
            obstacles.add(obstacle + (shards.size() == 0 ? " (the directory)" : " (shards " + shards + ")"));
        });
        if (status.reachable().contains(id) && has(vitals.get(id), Concerns.FILE_REFUSED)) {
            obstacles.add(FILE_REFUSED);
        }
        return obstacles;
    }

    static @Nullable String ofAgent(SiteState site) {
        NodeVitals standby = vitals(site, "standby");
        if (standby == null) {
            return "no standby is ready, so cuts and requests would wait for the owner";
        }
        if (has(vitals(site, "agent"), Concerns.FILE_REFUSED)) {
            return FILE_REFUSED;
        }
        return standby.getReadyS() < STANDBY_READY_S
                ? "the standby has been ready for less than " + STANDBY_READY_S + " s"
                : null;
    }

    static @Nullable String ofForwarder(SiteState site) {
        NodeVitals forwarder = vitals(site, "forwarder");
        if (forwarder == null) {
            return null;
        }
        if (forwarder.hasDiskFreeBytes() && forwarder.getDiskFreeBytes() < LEAST_DISK_BYTES) {
            return "the forwarder's disk is full, so it may come back with an old table";
        }
        if (has(forwarder, "tables_unsaved") || hasSilentDisk(forwarder)) {
            return "the forwarder cannot save its tables, so it may come back with an old one, or not at all";
        }
        return has(forwarder, Concerns.FILE_REFUSED) ? FILE_REFUSED : null;
    }

    private static @Nullable String ofReplica(
            int id, int shard, Directory directory, ClusterStatus status, Map<Integer, NodeVitals> vitals) {
        Placement placement = directory.placement(shard);
        if (!placement.replicas().contains(id)) {
            return null;
        }
        if (placement.replicas().size() < 3) {
            return "there is no majority without it";
        }
        for (int other : placement.replicas()) {
            if (other != id && !status.serves(other, shard)) {
                return "controller " + other
                        + (directory.gone().contains(other)
                                ? " is gone, and has not been replaced"
                                : status.reachable().contains(other) ? " is not serving yet" : " is unreachable");
            }
            if (other != id && hasSilentDisk(vitals.get(other))) {
                return "the disk of controller " + other + " is not finishing its writes";
            }
        }
        return placement.moving() ? "a move is under way" : null;
    }

    private List<Obstacle> ofSites(String which, Function<SiteState, @Nullable String> ofNode) {
        Map<Integer, SiteState> states =
                fleet.view().states().stream().collect(toMap(SiteState::getSite, site -> site));
        Map<String, List<Integer>> sitesByObstacle = new LinkedHashMap<>();
        for (SiteConfig site : backend.index().sites(which)) {
            String obstacle = ofSite(states.get(site.getId()), ofNode);
            if (obstacle != null) {
                sitesByObstacle
                        .computeIfAbsent(obstacle, unused -> new ArrayList<>())
                        .add(site.getId());
            }
        }
        List<Obstacle> obstacles = new ArrayList<>();
        sitesByObstacle.forEach((obstacle, sites) -> obstacles.add(
                new Obstacle(obstacle + " (sites " + SiteSet.of(sites.stream().mapToInt(site -> site)) + ")", sites)));
        return obstacles;
    }

    static @Nullable String ofSite(@Nullable SiteState site, Function<SiteState, @Nullable String> ofNode) {
        if (site == null) {
            return "the site's shard has no leader";
        }
        if (site.getUnreported()) {
            return "the site has not reported since the controllers lost history";
        }
        if (site.getOwner().getEpoch() == 0) {
            return null; // it has never had an agent, and so has no viewers
        }
        if (site.hasFallback()) {
            return "the site has fallen back, and does not have the controllers' answer yet";
        }
        if (!site.getConnected()) {
            return "the site is cut off";
        }
        if (site.getForwarderDown()) {
            return "the forwarder is down";
        }
        return site.getBudgetPending() ? "a new budget is not in force yet" : ofNode.apply(site);
    }

    /** An obstacle is reported at once. That there is none must hold for news from after the call too. */
    static <T> List<T> onFreshNews(Supplier<List<T>> obstacles, Runnable awaitNews) {
        List<T> known = obstacles.get();
        if (!known.isEmpty()) {
            return known;
        }
        awaitNews.run();
        return obstacles.get();
    }

    private static void await(Duration news) {
        Uninterruptibles.sleepUninterruptibly(news);
    }

    private static boolean hasSilentDisk(@Nullable NodeVitals node) {
        return node != null && node.getDiskSilentMs() >= DiskWatch.DOUBTED_AFTER_MS;
    }

    private static boolean has(@Nullable NodeVitals node, String concern) {
        return node != null
                && node.getConcernsList().stream().anyMatch(one -> one.getName().equals(concern));
    }

    private int member(String text) {
        Integer id = Ints.tryParse(text);
        if (id == null || backend.directory().member(id).isEmpty()) {
            throw ApiException.notFound("there is no controller " + text);
        }
        return id;
    }

    private static @Nullable NodeVitals vitals(SiteState site, String role) {
        return site.getVitalsList().stream()
                .filter(node -> node.getRole().equals(role))
                .findFirst()
                .orElse(null);
    }

    private static RestartVerdict verdict(List<Obstacle> obstacles, String cost) {
        return RestartVerdict.newBuilder()
                .setSafe(obstacles.isEmpty())
                .addAllObstacles(obstacles.stream().map(Obstacle::words).toList())
                .addAllUnsafeSites(obstacles.stream()
                        .flatMap(each -> each.sites.stream())
                        .sorted()
                        .toList())
                .setCost(cost)
                .build();
    }
}
