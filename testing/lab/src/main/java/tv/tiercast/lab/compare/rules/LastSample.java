package tv.tiercast.lab.compare.rules;

/** Classic grouping by bandwidth alone: the highest tier under the last sample. */
final class LastSample implements Baseline.Picker {
    private int lastKbps;

    @Override
    public void sample(int kbps) {
        lastKbps = kbps;
    }

    @Override
    public int pick(ComparedViewer viewer, int capKbps, int present, long nowMs) {
        return Baseline.highestUnder(viewer, Math.min(capKbps, lastKbps));
    }
}
