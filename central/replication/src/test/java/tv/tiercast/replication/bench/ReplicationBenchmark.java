package tv.tiercast.replication.bench;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.bench.BenchProcess.Report;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.real.RealPlatform;

/**
 * Replication alone, on three processes with TLS and fsync: commit latency, and the gap in a shard's
 * commits when its leader is killed or paused. The argument is the number of faults of each kind.
 */
public final class ReplicationBenchmark {
    private static final int NODES = 3;
    private static final int PER_SHARD_SECOND = 750;
    private static final int ENTRY_BYTES = 300;

    private final Path folder = Files.createTempDirectory("tiercast-replication-");
    private final List<String> peers = new ArrayList<>();
    private final List<BenchProcess> nodes = new ArrayList<>();

    private ReplicationBenchmark() throws IOException {}

    public static void main(String[] args) throws Exception {
        int faults = args.length == 0 ? 6 : Integer.parseInt(args[0]);
        ReplicationBenchmark bench = new ReplicationBenchmark();
        try {
            bench.create();
            bench.startAll();
            bench.measure("cold, 60 MB/s", 250, 20_000, 5);
            bench.measure("warming", PER_SHARD_SECOND, ENTRY_BYTES, 15);
            bench.measure("3,000 entries/s led per node", PER_SHARD_SECOND, ENTRY_BYTES, 30);
            bench.measure("1,000 entries/s led per node", 250, ENTRY_BYTES, 15);
            bench.measure("60 MB/s", 250, 20_000, 5);
            bench.measure("settling", 0, ENTRY_BYTES, 5);
            bench.measure("idle", 0, ENTRY_BYTES, 10);
            bench.fail("pause", faults);
            bench.fail("kill", faults);
            bench.startAll();
        } finally {
            bench.cleanUp();
        }
    }

    private void create() throws IOException {
        Pki pki = Pki.create(folder.resolve("ca"));
        List<Member> members = new ArrayList<>();
        for (int id = 0; id < NODES; id++) {
            try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                Address address = Address.loopback(free.getLocalPort());
                members.add(new Member(id, address, address, address));
                peers.add(address.toString());
            }
        }
        for (int id = 0; id < NODES; id++) {
            Identity identity = new Identity(Identity.Role.CONTROLLER, "controller-" + id, SiteSet.ALL);
            pki.issue(identity, List.of(Address.LOOPBACK), 1, folder.resolve("keys-" + id));
            try (RealPlatform platform = RealPlatform.withoutLinks()) {
                Path data = folder.resolve("data-" + id);
                Founding.create(platform, data, id, members, Cluster.DEFAULT_SHARDS, ByteString.EMPTY);
            }
        }
    }

    private void startAll() throws IOException, InterruptedException {
        killAll();
        long began = System.nanoTime();
        for (int id = 0; id < NODES; id++) {
            nodes.add(new BenchProcess(folder, id, peers));
        }
        while (sum(setLoad(0, ENTRY_BYTES), Report::served) < NODES * Cluster.DEFAULT_SHARDS) {
            Thread.sleep(20);
        }
        System.out.printf("all started and serving: %.1f s%n", (System.nanoTime() - began) / 1e9);
    }

    private void measure(String name, int perShardSecond, int bytes, int seconds)
            throws IOException, InterruptedException {
        setLoad(perShardSecond, bytes);
        Duration cpuBefore = cpu();
        Thread.sleep(seconds * 1_000L);
        List<Report> reports = setLoad(perShardSecond, bytes);
        System.out.printf(
                "%s: %d commits/s; worst node's p50 %.2f, p99 %.2f, max %.1f ms; %.2f cores a node; %d takeovers%n",
                name,
                sum(reports, Report::commits) / seconds,
                max(reports, Report::p50Us) / 1e3,
                max(reports, Report::p99Us) / 1e3,
                max(reports, Report::maxUs) / 1e3,
                cpu().minus(cpuBefore).toMillis() / 1e3 / seconds / NODES,
                sum(reports, Report::takeovers));
    }

    private void fail(String how, int times) throws IOException, InterruptedException {
        List<Double> takeoverMs = new ArrayList<>();
        List<Double> handbackMs = new ArrayList<>();
        for (int time = 0; time < times; time++) {
            int victim = time % NODES;
            setLoad(PER_SHARD_SECOND, ENTRY_BYTES);
            Thread.sleep(2_000);
            setLoad(PER_SHARD_SECOND, ENTRY_BYTES);
            nodes.get(victim).signal(how.equals("kill") ? "KILL" : "STOP");
            Thread.sleep(1_000);
            List<Report> survivors = new ArrayList<>();
            for (int step = 1; step < NODES; step++) {
                survivors.add(nodes.get((victim + step) % NODES).setLoad(PER_SHARD_SECOND, ENTRY_BYTES));
            }
            if (sum(survivors, Report::led) < Cluster.DEFAULT_SHARDS) {
                throw new IllegalStateException("a shard has no leader a second after a " + how);
            }
            takeoverMs.add(max(survivors, Report::gapUs) / 1e3);
            if (how.equals("kill")) {
                nodes.set(victim, new BenchProcess(folder, victim, peers));
            } else {
                nodes.get(victim).signal("CONT");
            }
            handbackMs.add(awaitShare(nodes.get(victim)));
        }
        System.out.println(how + ", longest gap of each fault, ms: "
                + takeoverMs.stream().sorted().toList());
        System.out.println(
                "  on handing back, ms: " + handbackMs.stream().sorted().toList());
    }

    private static double awaitShare(BenchProcess node) throws IOException, InterruptedException {
        List<Report> reports = new ArrayList<>();
        while (sum(reports, Report::takeovers) < Cluster.DEFAULT_SHARDS / NODES) {
            Thread.sleep(200);
            reports.add(node.setLoad(PER_SHARD_SECOND, ENTRY_BYTES));
        }
        return max(reports, Report::gapUs) / 1e3;
    }

    private List<Report> setLoad(int perShardSecond, int bytes) throws IOException {
        List<Report> reports = new ArrayList<>();
        for (BenchProcess node : nodes) {
            reports.add(node.setLoad(perShardSecond, bytes));
        }
        return reports;
    }

    private Duration cpu() {
        return nodes.stream().map(BenchProcess::cpu).reduce(Duration.ZERO, Duration::plus);
    }

    private static long sum(List<Report> reports, ToLongFunction<Report> figure) {
        return reports.stream().mapToLong(figure).sum();
    }

    private static long max(List<Report> reports, ToLongFunction<Report> figure) {
        return reports.stream().mapToLong(figure).max().orElseThrow();
    }

    private void killAll() throws InterruptedException {
        for (BenchProcess node : nodes) {
            node.kill();
        }
        nodes.clear();
    }

    private void cleanUp() throws IOException, InterruptedException {
        killAll();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
