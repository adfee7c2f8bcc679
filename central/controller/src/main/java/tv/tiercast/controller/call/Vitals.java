package tv.tiercast.controller.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.shard.ShardGauges;
import tv.tiercast.controller.shard.ShardStateMachine;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Release;
import tv.tiercast.storage.DiskWatch;

/** A running controller's counters and health checks. Any thread may read them. */
public record Vitals(
        NodeContext node, Cluster cluster, Map<Integer, ShardStateMachine> shards, IntSupplier agentLinks) {
    public static final long MIN_FREE_DISK_BYTES = 1L << 30;

    /** Checks whose subject {@code status} judges for the cluster as a whole. Any other is an alarm while it fails. */
    private static final Set<String> JUDGED_BY_STATUS = Set.of("directory", "shards", "peers", "disk");

    static NodeVitals describe(ClusterStatus status, List<HealthCheck> checks) {
        NodeVitals.Builder vitals = NodeVitals.newBuilder()
                .setRole("controller")
                .setVersion(Release.VERSION)
                .setDiskFreeBytes(status.freeDiskBytes());
        Stream.concat(Stream.of(status.directory()), status.shards().stream())
                .flatMap(shard -> shard.awaited().stream())
                .distinct()
                .sorted()
                .forEach(vitals::addAwaited);
        checks.stream()
                .filter(check -> !check.passing() && !JUDGED_BY_STATUS.contains(check.name()))
                .forEach(check ->
                        vitals.addConcernsBuilder().setName(check.name()).setDetail(check.detail()));
        return vitals.build();
    }

    Map<String, Long> counters() {
        Map<String, Long> values = node.counters().byMetricName();
        values.put("agent_links", (long) agentLinks.getAsInt());
        values.put("shards_held", (long) shards.size());
        values.put("shards_led", sumOverLed(gauges -> 1));
        values.put("sites_led", sumOverLed(ShardGauges::sites));
        values.put("sites_led_connected", sumOverLed(ShardGauges::connectedSites));
        values.put("viewers_led", sumOverLed(ShardGauges::viewers));
        values.put("cuts_rehearsed_total", 0L); // only sites rehearse, but the manual of 0.5.0 names it
        return values;
    }

    List<HealthCheck> health() {
        Directory directory = node.fleet().directory();
        ClusterStatus status = cluster.status();
        List<Integer> unserved = new ArrayList<>();
        List<Integer> shedding = new ArrayList<>();
        for (int shard = 0; shard < directory.shardCount(); shard++) {
            ShardStateMachine held = shards.get(shard);
            if (node.fleet().replicasOf(shard).contains(node.id()) && (held == null || isUnserved(shard))) {
                unserved.add(shard);
            }
            if (held != null && held.inbox().isShedding()) {
                shedding.add(shard);
            }
        }
        List<Integer> missing = directory.members().stream()
                .map(Member::id)
                .filter(id -> !status.reachable().contains(id))
                .toList();
        long faults = node.counters().get(Counter.RECORDS_REJECTED);
        long offsetMs = node.clock().offsetMs();
        long avoiding = sumOverLed(ShardGauges::avoidingSites);
        return List.of(
                check("directory", true, status.directory().served(), whyNoDirectory()),
                check("shards", true, unserved.isEmpty(), "shards without a quorum from here: " + unserved),
                check("peers", false, missing.isEmpty(), "controllers out of reach: " + missing),
                check("load", false, shedding.isEmpty(), "shards that shed agents' messages: " + shedding),
                check(
                        "disk",
                        false,
                        status.freeDiskBytes() >= MIN_FREE_DISK_BYTES,
                        (status.freeDiskBytes() >> 20) + " MiB free"),
                check(
                        "disk_hung",
                        false,
                        !cluster.hasHungDisk(),
                        "its disk has not finished a write in " + DiskWatch.HUNG_S + " s"),
                check(
                        "site_path",
                        false,
                        2 * avoiding <= sumOverLed(ShardGauges::connectedSites),
                        avoiding + " of the sites that it leads reach it only through other controllers"),
                check(
                        "needs_peer",
                        false,
                        !cluster.needsPeerToGrow(),
                        "it passes no shard on until it is restarted with --peer and the other controllers' addresses"),
                check(
                        "clock",
                        false,
                        Math.abs(offsetMs) <= ClusterClock.TOLERANCE_MS,
                        offsetMs + " ms from the other controllers"),
                check(
                        "planner",
                        false,
                        faults == 0,
                        faults + " of the sites' plans could not be applied since the start; see the log"));
    }

    private String whyNoDirectory() {
        List<Address> awaited = cluster.awaitedPeers();
        return "the directory has no quorum from here"
                + (awaited.isEmpty()
                        ? ""
                        : ", and has yet to be compared with those at " + awaited
                                + ". Take any that is gone for good out of --peer");
    }

    boolean isUnserved(int shard) {
        ShardStateMachine held = shards.get(shard);
        return held != null && !held.hadQuorum();
    }

    private long sumOverLed(ToLongFunction<ShardGauges> value) {
        return shards.values().stream()
                .map(ShardStateMachine::gauges)
                .filter(ShardGauges::leading)
                .mapToLong(value)
                .sum();
    }

    private static HealthCheck check(String name, boolean neededForReadiness, boolean passing, String failure) {
        return new HealthCheck(name, passing, neededForReadiness, passing ? "" : failure);
    }
}
