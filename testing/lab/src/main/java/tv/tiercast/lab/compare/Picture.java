package tv.tiercast.lab.compare;

import java.util.Arrays;
import java.util.stream.Stream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.optimum.Demand;

/** The quality and the uplink of sites over a number of moments. */
public final class Picture {
    private final Viewing[] byRankAndDevice;
    private final int devices;
    private final long[] uplinkKbps;
    private int sites;

    Picture(int devices, int moments, int sites) {
        this.devices = devices;
        this.sites = sites;
        byRankAndDevice = Stream.generate(Viewing::new)
                .limit((long) Priorities.COUNT * devices)
                .toArray(Viewing[]::new);
        uplinkKbps = new long[moments];
    }

    void look(Demand viewer, int tier, double score) {
        byRankAndDevice[viewer.rank() * devices + viewer.device()].look(viewer, tier, score);
    }

    void carried(int moment, long kbps) {
        uplinkKbps[moment] += kbps;
    }

    void add(Picture other) {
        for (int i = 0; i < byRankAndDevice.length; i++) {
            byRankAndDevice[i].add(other.byRankAndDevice[i]);
        }
        for (int i = 0; i < uplinkKbps.length; i++) {
            uplinkKbps[i] += other.uplinkKbps[i];
        }
        sites += other.sites;
    }

    public Viewing all() {
        return sum(0, byRankAndDevice.length, 1);
    }

    public Viewing ofRank(int rank) {
        return sum(rank * devices, (rank + 1) * devices, 1);
    }

    public Viewing ofDevice(int device) {
        return sum(device, byRankAndDevice.length, devices);
    }

    /** Per site, at each moment. */
    public double[] uplinkMbps() {
        return Arrays.stream(uplinkKbps)
                .mapToDouble(kbps -> kbps / 1000.0 / sites)
                .toArray();
    }

    public double meanUplinkMbps() {
        return Arrays.stream(uplinkMbps()).average().orElse(0);
    }

    private Viewing sum(int from, int to, int step) {
        Viewing sum = new Viewing();
        for (int i = from; i < to; i += step) {
            sum.add(byRankAndDevice[i]);
        }
        return sum;
    }
}
