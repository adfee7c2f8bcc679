package tv.tiercast.forwarder;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.GroupCounter;
import tv.tiercast.protocol.vitals.Concern;

/** The alarm for streams that bring more than their tiers declare, which spends uplink that the budget knows nothing of. */
final class RateWatch {
    /** Several key frames, so that their bursts even out. */
    private static final long WINDOW_US = 5_000_000;
    /** How far a stream may pass its rate while the site has room. */
    private static final double TOLERANCE = 1.2;
    /** And once the site is over its budget. This only allows for a window that cuts through a burst. */
    private static final double TOLERANCE_WITHOUT_ROOM = 1.03;

    private record Stream(GroupCounter group, long measuredKbps) {
        long excessKbps() {
            return measuredKbps - group.getKbps();
        }

        @Override
        public String toString() {
            return "channel " + group.getChannel() + " on " + GroupAddress.format(group.getAddress(), group.getSource())
                    + " brings " + measuredKbps + " kbit/s and declares " + group.getKbps();
        }
    }

    private Counters last = Counters.getDefaultInstance();
    private List<Concern> concerns = List.of();

    /** Call it every second. */
    List<Concern> review(Fanout fanout, LongSupplier clockUs) {
        if (fanout.plane().steersVideo() && clockUs.getAsLong() - last.getAtUs() >= WINDOW_US) {
            Counters now = Readouts.counters(fanout, clockUs, true).build();
            concerns = judge(measure(now), fanout.roomKbps());
            last = now;
        }
        return concerns;
    }

    /** A group that was joined anew in between reads too low, and so is judged a window later. */
    private List<Stream> measure(Counters now) {
        Map<GroupCounter, Long> before = new HashMap<>();
        last.getGroupsList().forEach(group -> before.put(identity(group), group.getSentBytes()));
        List<Stream> streams = new ArrayList<>();
        for (GroupCounter group : now.getGroupsList()) {
            long bytes = group.getSentBytes() - before.getOrDefault(identity(group), group.getSentBytes());
            streams.add(new Stream(group, Math.round(Math.max(0, bytes) * 8_000.0 / (now.getAtUs() - last.getAtUs()))));
        }
        return streams;
    }

    private static List<Concern> judge(List<Stream> streams, long roomKbps) {
        long totalKbps = streams.stream().mapToLong(Stream::measuredKbps).sum();
        boolean overspent = totalKbps > roomKbps;
        double tolerance = overspent ? TOLERANCE_WITHOUT_ROOM : TOLERANCE;
        List<Stream> over = streams.stream()
                .filter(stream -> stream.measuredKbps > stream.group.getKbps() * tolerance)
                .sorted(Comparator.comparingLong(Stream::excessKbps).reversed())
                .toList();
        if (over.isEmpty()) {
            return List.of();
        }
        return List.of(Concern.newBuilder()
                .setName(Concerns.OVER_RATE)
                .setCritical(overspent)
                .setDetail(Concerns.few(over)
                        + (overspent ? "; the uplink carries " + totalKbps + " kbit/s on a budget of " + roomKbps : ""))
                .build());
    }

    private static GroupCounter identity(GroupCounter group) {
        return group.toBuilder()
                .clearSentBytes()
                .clearMembers()
                .clearPrecedence()
                .build();
    }
}
