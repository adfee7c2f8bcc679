package tv.tiercast.replication.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tv.tiercast.replication.ClusterHandler;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.node.ClusterNode;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

/**
 * One process of {@link ReplicationBenchmark}. Each line of input sets its load (entries a second per
 * shard, and their size) and is answered with the figures since the line before.
 */
public final class BenchNode implements ClusterHandler {
    /** 7 MB a shard, as at two million viewers. */
    private static final int CHUNKS = 250;

    private static final int CHUNK_BYTES = 28_000;
    private static final int MAX_IN_FLIGHT = 250;

    private final Recorder commitUs = new Recorder(3);
    private final AtomicLong longestGapUs = new AtomicLong();
    private final AtomicLong takeovers = new AtomicLong();
    private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
    private volatile int perSecond;
    private volatile int entryBytes;

    private BenchNode() {}

    /** Arguments: the benchmark's folder, this node's id, then the peer addresses. */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        int id = Integer.parseInt(args[1]);
        List<Address> peers = Stream.of(args).skip(2).map(Address::parse).toList();
        BenchNode node = new BenchNode();
        try (RealPlatform platform = RealPlatform.start(Credentials.load(folder.resolve("keys-" + id)))) {
            new ClusterNode(platform, new ClusterSettings(id, folder.resolve("data-" + id), null, peers, Map.of()))
                    .start(node);
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                String[] load = line.split(" ", -1);
                node.entryBytes = Integer.parseInt(load[1]);
                node.perSecond = Integer.parseInt(load[0]);
                System.out.println(node.report());
            }
        }
    }

    private String report() {
        Histogram commits = commitUs.getIntervalHistogram();
        return "%d %d %d %d %d %d %d %d"
                .formatted(
                        commits.getTotalCount(),
                        commits.getValueAtPercentile(50),
                        commits.getValueAtPercentile(99),
                        commits.getMaxValue(),
                        longestGapUs.getAndSet(0),
                        takeovers.getAndSet(0),
                        replicas.values().stream().filter(Replica::served).count(),
                        replicas.values().stream().filter(Replica::ready).count());
    }

    @Override
    public void onDirectory(Directory directory) {}

    @Override
    public ShardMachine openShard(Replica replica) {
        replicas.put(replica.shard(), replica);
        return new Load(replica);
    }

    @Override
    public void onMessage(int from, int shard, ByteString message) {}

    /** Entries carry the time of their proposal; processes on one machine share that clock. */
    private final class Load implements ShardMachine {
        private final Replica replica;
        private long dueNanos;
        private long previousNanos;
        private int inFlight;
        private boolean tookOver;
        private boolean scheduled;

        Load(Replica replica) {
            this.replica = replica;
        }

        private void propose() {
            int rate = perSecond;
            long now = System.nanoTime();
            scheduled = replica.ready();
            if (!scheduled) {
                return;
            }
            dueNanos = Math.max(dueNanos, now - MILLISECONDS.toNanos(100));
            for (; rate > 0 && dueNanos <= now && inFlight < MAX_IN_FLIGHT; dueNanos += 1_000_000_000L / rate) {
                inFlight++;
                replica.proposeQuietly(
                        ByteString.copyFrom(ByteBuffer.allocate(entryBytes).putLong(0, now)));
            }
            long waitNanos = Math.max(dueNanos - now, MILLISECONDS.toNanos(rate > 0 ? 1 : 100));
            replica.loop().schedule(waitNanos, NANOSECONDS, this::propose);
        }

        @Override
        public void apply(long index, ByteString entry) {
            long proposedNanos = entry.asReadOnlyByteBuffer().getLong();
            if (replica.ready()) {
                long now = System.nanoTime();
                inFlight--;
                commitUs.recordValue((now - proposedNanos) / 1_000);
                if (tookOver && previousNanos != 0) {
                    longestGapUs.accumulateAndGet((now - previousNanos) / 1_000, Math::max);
                    takeovers.incrementAndGet();
                }
                tookOver = false;
            }
            previousNanos = proposedNanos;
        }

        @Override
        public List<Supplier<ByteString>> capture() {
            return Collections.nCopies(CHUNKS, () -> ByteString.copyFrom(new byte[CHUNK_BYTES]));
        }

        @Override
        public List<Runnable> restore(List<ByteString> chunks) {
            return List.of();
        }

        @Override
        public void onRoleChange() {
            if (!replica.ready()) {
                inFlight = 0;
                tookOver = true;
            } else if (!scheduled) {
                dueNanos = System.nanoTime();
                propose();
            }
        }

        @Override
        public void onRemoved() {}
    }
}
