package tv.tiercast.forwarder;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Arrivals;
import tv.tiercast.protocol.ts.PacketReader;
import tv.tiercast.protocol.ts.TsPackets;

/** Tells from the last few seconds of arrivals whether several channels keep losing packets together, and what gets through. */
final class CongestionGauge {
    /** Each part must show loss, so that one gap, as in a ring's protection, counts for nothing. */
    enum Window {
        /** For a load that has just passed what the link is known to carry. */
        EXPECTED(4, 2),
        SHORT(4, 4),
        /** For a few lost packets, and for a queue that overflows only at key frames. */
        LONG(3, 15);

        final int parts;
        final int partTicks;

        Window(int parts, int partTicks) {
            this.parts = parts;
            this.partTicks = partTicks;
        }

        int ticks() {
            return parts * partTicks;
        }
    }

    /** This much already spoils two pictures in five. */
    private static final double LEAST_SHARE = 0.001;

    private static final int LEAST_LOST_PACKETS = 8 * PacketReader.PACKETS_PER_DATAGRAM;

    /** A link that honours drop precedences loses only the lowest priority's groups. */
    private static final int ONE_CHANNEL_IN = 10;

    /** After a longer wait for a tick, the counts are of some earlier time. */
    private static final long LONGEST_TICK_US = 400_000;

    private record Tick(Arrivals arrivals, long loadKbps, boolean lossy) {}

    /** The newest last. */
    private final List<Tick> ticks = new ArrayList<>(0);

    private long tickedUs;

    void add(Arrivals arrivals, long loadKbps, long nowUs) {
        if (nowUs - tickedUs > LONGEST_TICK_US) {
            ticks.clear();
        } else {
            ticks.add(new Tick(arrivals, loadKbps, arrivals.groups().stream().anyMatch(group -> group.lost() > 0)));
        }
        if (ticks.size() > Window.LONG.ticks()) {
            ticks.remove(0);
        }
        tickedUs = nowUs;
    }

    void clear() {
        ticks.clear();
    }

    boolean covers(Window window) {
        return ticks.size() >= window.ticks();
    }

    /** Whether the site carries enough channels to tell its uplink's loss from a feed's. */
    boolean hasSeveralChannels() {
        List<Arrivals.Count> groups = ticks.isEmpty() ? List.of() : newest().groups();
        return groups.stream()
                .anyMatch(group -> group.channel() != groups.get(0).channel());
    }

    /** Whether the last tick has lost any packet. */
    boolean isLosing() {
        return !ticks.isEmpty() && last(1).get(0).lossy;
    }

    /** As {@link SharedLoss#share}, of a window that is covered. */
    double share(Window window) {
        return tally(last(window.ticks())).sum().share();
    }

    /**
     * The same, to be compared with an earlier loss. A cut that lowers just the channels with bad feeds lessens the site's loss,
     * but not theirs, and that is no gain.
     */
    double share(Window window, SharedLoss earlier) {
        LossTally now = tally(last(window.ticks()));
        double share = now.sum().share();
        return Math.max(share, earlier.share() * Math.min(1, now.partLeftOf(earlier)));
    }

    /** @param expected the link is likely to overflow, so a moment's loss is proof, even at a site with one channel */
    @Nullable
    SharedLoss find(boolean expected) {
        for (Window window : Window.values()) {
            SharedLoss loss = covers(window) && (expected || window != Window.EXPECTED) ? find(window, expected) : null;
            if (loss != null) {
                return loss;
            }
        }
        return null;
    }

    private @Nullable SharedLoss find(Window window, boolean expected) {
        List<Tick> span = last(window.ticks());
        for (int from = span.size() - window.partTicks; from >= 0; from -= window.partTicks) {
            List<Tick> part = span.subList(from, from + window.partTicks);
            if (part.stream().noneMatch(Tick::lossy) || tally(part).sum().share() < LEAST_SHARE) {
                return null;
            }
        }
        LossTally.Sum whole = tally(span).sum();
        int leastChannels = expected && whole.channels() == 1 ? 1 : Math.max(2, whole.channels() / ONE_CHANNEL_IN);
        // The loss may have begun anywhere in the first part, so that is not measured.
        Arrivals before = span.get(window.partTicks - 1).arrivals;
        long elapsedUs = newest().countedUs() - before.countedUs();
        if (whole.lossyChannels() < leastChannels || whole.lost() < LEAST_LOST_PACKETS || elapsedUs <= 0) {
            return null;
        }
        List<Tick> measured = span.subList(window.partTicks, span.size());
        LossTally tallies = tally(measured);
        double share = tallies.sum().share();
        long loadKbps = measured.stream().mapToLong(Tick::loadKbps).max().orElseThrow();
        // The bytes include other senders', and bare MPEG-TS undercounts heavy loss. So each figure can only be too
        // high.
        long arrivedKbps =
                Math.max(newest().totalBytes() - before.totalBytes(), leastBytes(measured)) * 8_000 / elapsedUs;
        return new SharedLoss(window, share, tallies.shares(), whole.lost(), loadKbps, Math.min(arrivedKbps, (long)
                (loadKbps * (1 - share))));
    }

    /** The switch's counters stand still while its rules are being mended. */
    private static long leastBytes(List<Tick> span) {
        return span.stream()
                .flatMap(tick -> tick.arrivals.groups().stream())
                .mapToLong(group -> (group.sent() - group.lost()) * TsPackets.BYTES)
                .sum();
    }

    private static LossTally tally(List<Tick> span) {
        LossTally tally = new LossTally();
        span.forEach(tick -> tally.add(tick.arrivals));
        return tally;
    }

    private Arrivals newest() {
        return ticks.get(ticks.size() - 1).arrivals;
    }

    private List<Tick> last(int count) {
        return ticks.subList(ticks.size() - count, ticks.size());
    }
}
