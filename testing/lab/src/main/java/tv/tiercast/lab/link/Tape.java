package tv.tiercast.lab.link;

import java.util.Arrays;

/** A link's bandwidth and loss, second by second, in a loop. Many viewers share one. */
final class Tape {
    private final int[] kbps;
    private final int[] lossPpm;
    private final int burstPackets;
    private final int medianKbps;

    Tape(int[] kbps, int[] lossPpm, int burstPackets) {
        this.kbps = kbps;
        this.lossPpm = lossPpm;
        this.burstPackets = burstPackets;
        int[] sorted = kbps.clone();
        Arrays.sort(sorted);
        this.medianKbps = sorted[sorted.length / 2];
    }

    int seconds() {
        return kbps.length;
    }

    int kbps(int second) {
        return kbps[Math.floorMod(second, kbps.length)];
    }

    int lossPpm(int second) {
        return lossPpm[Math.floorMod(second, lossPpm.length)];
    }

    int burstPackets() {
        return burstPackets;
    }

    int medianKbps() {
        return medianKbps;
    }
}
