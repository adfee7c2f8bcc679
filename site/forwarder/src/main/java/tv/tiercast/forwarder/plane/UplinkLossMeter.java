package tv.tiercast.forwarder.plane;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.ts.PacketReader;
import tv.tiercast.protocol.ts.TsDatagrams;

/** Counts the packets that each joined group lacks when it reaches the site, just as a viewer's receiver would, and times its pauses. */
public final class UplinkLossMeter implements Uplink.Tap {
    /** Any second lies within so many readings, 100 ms apart. */
    private static final int READINGS = 11;

    private static final int HEAVY_PPM = 100_000;

    /** A group that is left and joined again has a gap, which is no loss, so each join is counted afresh. */
    public record Membership(Feed feed, long joinedUs) {}

    private Map<Membership, Stream> streams = Map.of();
    /** Replaced whole, since the tap's thread reads it. */
    private volatile Long2ObjectMap<List<Stream>> byAddress = new Long2ObjectOpenHashMap<>();

    private List<Arrivals.Count> newestCounts = List.of();
    private boolean overfull;

    /** Call it every 100 ms. It counts these groups from now on. */
    public MeasuredLoss take(List<Membership> joined) {
        MeasuredLoss.Builder loss = MeasuredLoss.newBuilder();
        boolean same = joined.size() == streams.size();
        newestCounts = new ArrayList<>(joined.size());
        for (Membership membership : joined) {
            Stream stream = streams.get(membership);
            same &= stream != null;
            int ppm = stream == null ? 0 : stream.takePpm(membership.feed, newestCounts);
            if (ppm > 0 && membership.feed.kbps() > 0) {
                loss.addGroupsBuilder()
                        .setChannel(membership.feed.channel())
                        .setKbps(membership.feed.kbps())
                        .setLossPpm(ppm);
            }
        }
        if (!same) {
            follow(joined);
        }
        overfull = 2
                        * loss.getGroupsList().stream()
                                .filter(group -> group.getLossPpm() >= HEAVY_PPM)
                                .count()
                >= Math.max(1, joined.size());
        return loss.build();
    }

    /** Of the 100 ms before the last {@link #take}. */
    List<Arrivals.Count> newestCounts() {
        return newestCounts;
    }

    /** Whether half of the groups lose a tenth of their packets. */
    boolean isOverfull() {
        return overfull;
    }

    long longestPauseUs(Feed feed) {
        for (Stream stream : byAddress.getOrDefault(feed.address(), List.of())) {
            if (stream.source == feed.source()) {
                return stream.pauses.longestUs();
            }
        }
        return Pauses.UNKNOWN_US;
    }

    private void follow(List<Membership> joined) {
        Map<Membership, Stream> next = new HashMap<>();
        Long2ObjectMap<List<Stream>> index = new Long2ObjectOpenHashMap<>();
        for (Membership membership : joined) {
            Stream known = streams.get(membership);
            Stream stream = known == null ? new Stream(membership.feed.source()) : known;
            next.put(membership, stream);
            index.computeIfAbsent(membership.feed.address(), address -> new ArrayList<>(1))
                    .add(stream);
        }
        streams = next;
        byAddress = index;
    }

    @Override
    public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
        List<Stream> candidates = byAddress.getOrDefault(address, List.of());
        for (int i = 0; i < candidates.size(); i++) {
            Stream stream = candidates.get(i);
            if (stream.source == 0 || stream.source == source) {
                stream.pauses.onDatagram(atUs);
                stream.onDatagram(data, length, whole, atUs / 1_000);
            }
        }
    }

    @Override
    public void onSkipped() {
        byAddress.values().forEach(candidates -> candidates.forEach(Stream::onSkipped));
    }

    /** The tap's thread counts, and the site's loop takes the counts. */
    private static final class Stream implements PacketReader.Meter {
        final int source;
        final Pauses pauses = new Pauses();

        private final long[] sentByReading = new long[READINGS];
        private final long[] lostByReading = new long[READINGS];
        private PacketReader reader = newReader();
        private int reading;

        Stream(int source) {
            this.source = source;
        }

        void onDatagram(byte[] data, int length, boolean whole, long atMs) {
            if (whole || TsDatagrams.isRtp(data, length)) {
                reader.onDatagram(data, length, atMs);
            } else {
                forgetCounters();
            }
        }

        void onSkipped() {
            pauses.onSkipped();
            forgetCounters();
        }

        private void forgetCounters() {
            reader = newReader();
        }

        @Override
        public synchronized void count(int streamBytes, int packets, int missing) {
            sentByReading[reading] += packets + missing;
            lostByReading[reading] += missing;
        }

        synchronized int takePpm(Feed feed, List<Arrivals.Count> newest) {
            if (feed.kbps() > 0) {
                newest.add(new Arrivals.Count(feed.channel(), sentByReading[reading], lostByReading[reading]));
            }
            long sent = 0;
            long lost = 0;
            for (int i = 0; i < READINGS; i++) {
                sent += sentByReading[i];
                lost += lostByReading[i];
            }
            reading = (reading + 1) % READINGS;
            sentByReading[reading] = 0;
            lostByReading[reading] = 0;
            return (int) (lost * 1_000_000 / Math.max(1, sent));
        }

        private PacketReader newReader() {
            return new PacketReader(this, (data, at) -> {});
        }
    }
}
