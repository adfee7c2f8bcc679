package tv.tiercast.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** One direction between two machines. */
final class SimRoute {
    private static final long LONGEST_RETRANSMIT_NANOS = 50_000_000;

    private static final long LONGEST_BACKOFF_NANOS = 10_000_000_000L;

    /** @param backoffNanos for how long its sender has tried in vain, if that counts */
    private record Stalled(Runnable retry, LongSupplier backoffNanos) {}

    private final SimEventQueue timeline;
    private final SplittableRandom random;
    private final Machine from;
    private final List<Stalled> stalled = new ArrayList<>();
    private final List<SimLink> links = new ArrayList<>();
    private long delayNanos;
    private int blocks;
    private long nanosPerByte;
    private long freeNanos = Long.MIN_VALUE;

    SimRoute(SimEventQueue timeline, SplittableRandom random, Machine from) {
        this.timeline = timeline;
        this.random = random;
        this.from = from;
    }

    void setDelayNanos(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    void setKbps(long kbps) {
        nanosPerByte = 8_000_000 / kbps;
    }

    /** Returns when the last of so many bytes leaves, behind those that all the route's links have sent before. */
    long takeTurn(int bytes) {
        freeNanos = Math.max(freeNanos, timeline.nowNanos()) + bytes * nanosPerByte;
        return nanosPerByte == 0 ? timeline.nowNanos() : freeNanos;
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
            for (Stalled link : stalled) {
                long longestNanos =
                        LONGEST_RETRANSMIT_NANOS + Math.min(LONGEST_BACKOFF_NANOS, link.backoffNanos.getAsLong());
                timeline.at(timeline.nowNanos() + random.nextLong(longestNanos), link.retry);
            }
            stalled.clear();
        }
    }

    /** Runs {@code retry} soon after the route is healed, or as much later as the backoff is by then. */
    void stall(Runnable retry, LongSupplier backoffNanos) {
        stalled.add(new Stalled(retry, backoffNanos));
    }

    void add(SimLink link) {
        links.removeIf(SimLink::isClosed);
        links.add(link);
    }

    List<SimLink> links() {
        return List.copyOf(links);
    }
}
