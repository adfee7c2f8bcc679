package tv.tiercast.forwarder.plane;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import tv.tiercast.runtime.Loop;

/** A made-up site whose viewers all move at once. A site's first cut runs ten times slower without such a rehearsal. */
public final class MulticastDrill implements Holdings {
    public static final int VIEWERS = 667;

    private static final int CHANNELS = 200;
    private static final int ROUNDS = 40;

    private final Map<Long, String> ports = new HashMap<>();
    private final LongList viewers = new LongArrayList();
    private int kbps;
    private long nowUs;

    public MulticastDrill() {
        for (long viewer = 0; viewer < VIEWERS; viewer++) {
            ports.put(viewer, "p" + viewer);
            viewers.add(viewer);
        }
    }

    /** Plays some cuts on a switch that is not there. */
    public static void rehearse() {
        MulticastDrill drill = new MulticastDrill();
        MulticastPlane plane =
                new MulticastPlane(new Nowhere(), Duration.ZERO, drill::ports, new Nowhere(), () -> drill.nowUs);
        for (int round = 0; round < ROUNDS; round++) {
            drill.moveAll(plane, drill.nowUs);
            drill.nowUs += 1_000_000;
            plane.deliver(drill, LongList.of(), drill.nowUs);
        }
    }

    public Map<Long, String> ports() {
        return ports;
    }

    /** Raises everyone or, every second time, cuts the site to a third. */
    public void moveAll(DataPlane plane, long atUs) {
        kbps = kbps == 4_500 ? 1_500 : 4_500;
        plane.deliver(this, viewers, atUs);
    }

    @Override
    public Seat seat(long viewer) {
        int channel = (int) viewer % CHANNELS + 1;
        long address = (239L << 24 | (long) channel << 16 | kbps) << 16 | 5_000;
        return new Seat(new Feed(channel, kbps, address, 0), false, true, 2);
    }

    @Override
    public boolean isKnown() {
        return true;
    }

    @Override
    public long loadKbps() {
        return (long) CHANNELS * kbps;
    }

    @Override
    public long roomKbps() {
        return loadKbps();
    }

    /** A switch that does nothing, and a loop without timers. */
    private static final class Nowhere implements MulticastSwitch, Loop {
        @Override
        public void listen(Listener listener) {}

        @Override
        public void tap(Tap tap) {}

        @Override
        public Set<Entry> entries() {
            return Set.of();
        }

        @Override
        public void change(List<Entry> add, List<Entry> remove) {}

        @Override
        public void armHandoffs(Map<Entry, Long> ending, Collection<Entry> entering) {}

        @Override
        public Set<Entry> armedHandoffs() {
            return Set.of();
        }

        @Override
        public void disarmHandoffs(Collection<Entry> ending, Collection<Entry> entering) {}

        @Override
        public void disarmAllHandoffs() {}

        @Override
        public void join(Collection<Flow> flows) {}

        @Override
        public void leave(Collection<Flow> flows, Set<Flow> kept) {}

        @Override
        public Map<Flow, Long> receivedBytes() {
            return Map.of();
        }

        @Override
        public List<String> faults() {
            return List.of();
        }

        @Override
        public long nowNanos() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Timer schedule(long delay, TimeUnit unit, Runnable task) {
            return () -> {};
        }

        @Override
        public Timer every(long period, TimeUnit unit, Runnable task) {
            return () -> {};
        }
    }
}
