package tv.tiercast.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One direction between two machines. */
final class SimRoute {
    private static final long LONGEST_RETRANSMIT_NANOS = 50_000_000;

    private final SimEventQueue timeline;
    private final SplittableRandom random;
    private final Machine from;
    private final List<Runnable> stalled = new ArrayList<>();
    private final List<SimLink> links = new ArrayList<>();
    private long delayNanos;
    private int blocks;

    SimRoute(SimEventQueue timeline, SplittableRandom random, Machine from) {
        this.timeline = timeline;
        this.random = random;
        this.from = from;
    }

    void setDelayNanos(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    long drawDelayNanos() {
        return delayNanos + 50_000 + random.nextInt(100_000) + from.drawSendDelayNanos();
    }

    boolean isBlocked() {
        return blocks > 0;
    }

    void block() {
        blocks++;
    }

    void unblock() {
        if (--blocks == 0) {
            stalled.forEach(
                    retry -> timeline.at(timeline.nowNanos() + random.nextLong(LONGEST_RETRANSMIT_NANOS), retry));
            stalled.clear();
        }
    }

    /** Runs {@code retry} soon after the route is healed. */
    void stall(Runnable retry) {
        stalled.add(retry);
    }

    void add(SimLink link) {
        links.removeIf(SimLink::isClosed);
        links.add(link);
    }

    List<SimLink> links() {
        return List.copyOf(links);
    }
}
