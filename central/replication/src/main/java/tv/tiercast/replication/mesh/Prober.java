package tv.tiercast.replication.mesh;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tv.tiercast.replication.wire.Probe;

/**
 * Times the round trip to every peer, and swaps the results. It runs on the threads of the pulse, which do no other work,
 * and takes the quickest of the last few. So it measures the path, and not the load at its ends.
 */
final class Prober {
    static final int PERIOD_MS = 100;
    private static final int SAMPLES = 5;
    private static final int ERRATIC_RATIO = 2;

    private final int self;
    private final BiConsumer<Integer, Probe> send;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private volatile PeerMeasurements measurements = PeerMeasurements.NONE;

    private static final class Peer {
        final Queue<Long> roundTripsUs = new ArrayDeque<>();
        Probe last = Probe.getDefaultInstance();
        long lastAtUs;
    }

    Prober(int self, BiConsumer<Integer, Probe> send) {
        this.self = self;
        this.send = send;
    }

    /** Any thread may call it. */
    PeerMeasurements measurements() {
        return measurements;
    }

    void onProbe(int from, Probe probe, long nowUs) {
        Peer peer = peers.computeIfAbsent(from, unused -> new Peer());
        // Probes that piled up during a pause all echo the same one, and count once.
        if (probe.hasEchoUs() && probe.getEchoUs() != peer.last.getEchoUs()) {
            peer.roundTripsUs.add(Math.max(0, nowUs - probe.getEchoUs() - probe.getHeldUs()));
            if (peer.roundTripsUs.size() > SAMPLES) {
                peer.roundTripsUs.remove();
            }
        }
        peer.last = probe;
        peer.lastAtUs = nowUs;
    }

    void tick(List<Integer> linked, List<Integer> up, long nowUs) {
        peers.keySet().retainAll(linked);
        Probe.Builder own = Probe.newBuilder().setSentUs(nowUs);
        Map<Integer, Probe> all = new TreeMap<>();
        peers.forEach((id, peer) -> {
            if (peer.roundTripsUs.size() == SAMPLES) {
                own.putRoundTripUs(id, Collections.min(peer.roundTripsUs));
            }
            if (up.contains(id)) {
                all.put(id, peer.last);
            }
        });
        peers.values().stream()
                .map(peer -> peer.roundTripsUs)
                .filter(samples -> samples.size() == SAMPLES)
                .min(Comparator.comparing(Collections::min))
                .ifPresent(
                        nearest -> own.setErratic(Collections.max(nearest) > ERRATIC_RATIO * Collections.min(nearest)));
        Probe probe = own.build();
        all.put(self, probe);
        measurements = new PeerMeasurements(all);
        for (int id : linked) {
            Peer peer = peers.get(id);
            send.accept(
                    id,
                    peer == null
                            ? probe
                            : probe.toBuilder()
                                    .setEchoUs(peer.last.getSentUs())
                                    .setHeldUs(nowUs - peer.lastAtUs)
                                    .build());
        }
    }
}
