package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.real.RealPlatform;

/**
 * One real forwarder under an open-loop stream of channel changes, over TLS and with fsync. It prints
 * how long an install takes to be confirmed. Arguments: an empty folder, sites, changes a second, seconds.
 */
public final class ForwarderBenchmark implements LinkHandler {
    private static final int VIEWERS_PER_SITE = 667;
    private static final int WARM_UP_S = 10;
    private static final int[] RATES_KBPS = {800, 1_500, 2_500, 4_500};

    private final int sites;
    private final long changesPerS;
    private final long seconds;
    private final long[] versions;
    private final List<ArrayDeque<Long>> dueNanos;
    private final SplittableRandom random = new SplittableRandom(1);
    private final LongArrayList waitsNanos = new LongArrayList();
    private final CompletableFuture<Void> measuring = new CompletableFuture<>();
    private final CompletableFuture<long[]> done = new CompletableFuture<>();
    private long startNanos;
    private long sent;
    private int filledSites;

    private ForwarderBenchmark(int sites, long changesPerS, long seconds) {
        this.sites = sites;
        this.changesPerS = changesPerS;
        this.seconds = seconds;
        this.versions = new long[sites];
        this.dueNanos = IntStream.range(0, sites)
                .mapToObj(site -> new ArrayDeque<Long>())
                .toList();
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createTempDirectory(Path.of(args[0]), "forwarder");
        ForwarderBenchmark load =
                new ForwarderBenchmark(Integer.parseInt(args[1]), Long.parseLong(args[2]), Long.parseLong(args[3]));
        Pki pki = Pki.create(folder.resolve("ca"));
        try (RealPlatform node = start(pki, folder, Identity.Role.FORWARDER);
                RealPlatform agent = start(pki, folder, Identity.Role.AGENT)) {
            Address address = new ForwarderNode(
                            node, new ForwarderSettings(Address.loopback(0), folder.resolve("data"), SiteSet.ALL))
                    .address();
            agent.network().dial(address, agent.newLoop("load"), load);
            load.measuring.get();
            long cpuBeforeNanos = forwarderCpuNanos();
            long[] waits = load.done.get();
            double cores = (forwarderCpuNanos() - cpuBeforeNanos) / 1e9 / load.seconds;
            Arrays.sort(waits);
            System.gc();
            System.out.printf(
                    "%d installs: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms; %.2f cores; %d MB of heap%n",
                    waits.length,
                    waits[waits.length / 2] / 1e6,
                    waits[(int) (waits.length * 0.99)] / 1e6,
                    waits[(int) (waits.length * 0.999)] / 1e6,
                    waits[waits.length - 1] / 1e6,
                    cores,
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        }
    }

    @Override
    public void onOpen(Link link) {
        fillNextSite(link);
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            FromForwarder.parseFrom(frame).getEventsList().forEach(event -> onEvent(link, event));
        } catch (InvalidProtocolBufferException e) {
            done.completeExceptionally(e);
        }
    }

    @Override
    public void onClose(Link link) {
        done.completeExceptionally(new IllegalStateException("the forwarder closed the link"));
    }

    private void onEvent(Link link, ForwarderEvent event) {
        if (!event.hasInstalled()) {
            done.completeExceptionally(new IllegalStateException(event.toString()));
        } else if (event.getInstalled().getVersion() == 1) {
            fillNextSite(link);
        } else {
            long due = dueNanos.get(event.getSite()).remove();
            if (due - startNanos > WARM_UP_S * 1_000_000_000L) {
                measuring.complete(null);
                waitsNanos.add(link.loop().nowNanos() - due);
            }
            if (due - startNanos > (WARM_UP_S + seconds) * 1_000_000_000L && !done.isDone()) {
                done.complete(waitsNanos.toLongArray());
            }
        }
    }

    private void fillNextSite(Link link) {
        if (filledSites < sites) {
            Change[] everyone = IntStream.rangeClosed(1, VIEWERS_PER_SITE)
                    .mapToObj(this::tune)
                    .toArray(Change[]::new);
            link.send(ToForwarder.newBuilder()
                    .addCalls(install(filledSites++, everyone))
                    .build()
                    .toByteArray());
        } else {
            startNanos = link.loop().nowNanos();
            link.loop().every(1, MILLISECONDS, () -> sendWhatIsDue(link));
        }
    }

    private void sendWhatIsDue(Link link) {
        ToForwarder.Builder frame = ToForwarder.newBuilder();
        long nowNanos = link.loop().nowNanos();
        for (long due = startNanos + sent * 1_000_000_000L / changesPerS;
                due <= nowNanos;
                due = startNanos + ++sent * 1_000_000_000L / changesPerS) {
            int site = random.nextInt(sites);
            dueNanos.get(site).add(due);
            frame.addCalls(install(site, tune(1 + random.nextInt(VIEWERS_PER_SITE))));
        }
        link.send(frame.build().toByteArray());
    }

    private ForwarderCall.Builder install(int site, Change... changes) {
        return ForwarderCall.newBuilder()
                .setSite(site)
                .setInstall(ForwarderRig.install(1, ForwarderRig.record(site, ++versions[site], 10_000_000, changes)));
    }

    private Change tune(int viewer) {
        int channel = (int) Math.pow(401, random.nextDouble());
        return ForwarderRig.place(viewer, channel, RATES_KBPS[random.nextInt(RATES_KBPS.length)], Reason.REQUESTED);
    }

    private static RealPlatform start(Pki pki, Path folder, Identity.Role role) {
        Path keys = folder.resolve(role.name());
        pki.issue(new Identity(role, "bench", SiteSet.ALL), List.of(), 1, keys);
        return RealPlatform.start(Credentials.load(keys));
    }

    private static long forwarderCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(forwarder|tables).*"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
                .sum();
    }
}
