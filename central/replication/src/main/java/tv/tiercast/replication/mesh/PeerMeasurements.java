package tv.tiercast.replication.mesh;

import java.util.Map;
import java.util.OptionalLong;
import tv.tiercast.replication.wire.Probe;

/** What each controller that is up, this one included, has lately measured. */
public record PeerMeasurements(Map<Integer, Probe> byMember) {
    public static final PeerMeasurements NONE = new PeerMeasurements(Map.of());

    /** The longer of what its two ends say, since the word of a slow end is old. Empty unless both have measured it. */
    public OptionalLong roundTripUs(int one, int other) {
        Long there = probeOf(one).getRoundTripUsMap().get(other);
        Long back = probeOf(other).getRoundTripUsMap().get(one);
        return there == null || back == null ? OptionalLong.empty() : OptionalLong.of(Math.max(there, back));
    }

    /** Whether its delay comes and goes. That is more often its load than its path. */
    public boolean isErratic(int member) {
        return probeOf(member).getErratic();
    }

    private Probe probeOf(int member) {
        return byMember.getOrDefault(member, Probe.getDefaultInstance());
    }
}
