package tv.tiercast.forwarder.linux;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastDrill;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.real.RealPlatform;

/** Times a real bridge of 667 ports, in a namespace of its own: moves in its table, and a whole cut in the data plane. */
public final class BridgeBenchmark {
    private static final int VIEWERS = MulticastDrill.VIEWERS;
    private static final int CHANNELS = 200;
    private static final int ROUNDS = 41;

    private BridgeBenchmark() {}

    public static void main(String[] args) throws Exception {
        if (TestBridge.isInside(BridgeBenchmark.class, args)) {
            TestBridge.build(VIEWERS);
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0");
                    RealPlatform platform = RealPlatform.withoutLinks()) {
                timeCuts(bridge, platform.newLoop("lane"));
            }
            try (LinuxBridge bridge = new LinuxBridge("br0", "up0")) {
                bridge.change(List.of(), List.copyOf(bridge.entries()));
                timeMoves(bridge, VIEWERS);
                timeMoves(bridge, 1);
            }
        }
    }

    /** A cut moves every viewer. Its time runs until all leaves are sent and the agent can be answered. */
    private static void timeCuts(LinuxBridge bridge, Loop loop) throws InterruptedException {
        MulticastDrill.rehearse();
        MulticastDrill site = new MulticastDrill();
        MulticastPlane plane =
                new MulticastPlane(bridge, Duration.ZERO, site::ports, loop, () -> loop.nowNanos() / 1_000);
        double[] tookMs = new double[ROUNDS];
        for (int round = 0; round < 2 * ROUNDS; round++) {
            tookMs[round / 2] = CompletableFuture.supplyAsync(
                            () -> {
                                long startNanos = loop.nowNanos();
                                site.moveAll(plane, startNanos / 1_000);
                                return (loop.nowNanos() - startNanos) / 1e6;
                            },
                            loop)
                    .join();
            Thread.sleep(round == 0 ? 3_000 : 100);
        }
        print("a cut of " + VIEWERS + " viewers", tookMs);
    }

    private static void timeMoves(LinuxBridge bridge, int viewers) {
        double[] tookMs = new double[ROUNDS];
        bridge.change(entries(viewers, 0), List.of());
        for (int round = 0; round < ROUNDS; round++) {
            List<Entry> add = entries(viewers, round + 1);
            List<Entry> remove = entries(viewers, round);
            long startNanos = System.nanoTime();
            bridge.change(add, remove);
            tookMs[round] = (System.nanoTime() - startNanos) / 1e6;
        }
        if (!bridge.entries().equals(Set.copyOf(entries(viewers, ROUNDS)))) {
            throw new AssertionError("the kernel's table is not what was asked for");
        }
        bridge.change(List.of(), entries(viewers, ROUNDS));
        print(viewers + " moves in the kernel's table", tookMs);
    }

    private static List<Entry> entries(int viewers, int tier) {
        return IntStream.range(0, viewers)
                .mapToObj(viewer -> new Entry("p" + viewer, new Flow(0xEF000000 | tier << 16 | viewer % CHANNELS, 0)))
                .toList();
    }

    private static void print(String what, double[] tookMs) {
        double first = tookMs[0];
        Arrays.sort(tookMs);
        System.out.printf(
                "%s: first %.2f ms, median %.2f, worst %.2f%n", what, first, tookMs[ROUNDS / 2], tookMs[ROUNDS - 1]);
    }
}
