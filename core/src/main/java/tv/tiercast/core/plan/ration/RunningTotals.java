package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.function.Function;

/** Sums a row of figures over a site's channels, and looks again only at those that have changed. */
final class RunningTotals {
    private final BitSet changed = new BitSet();
    private final Int2ObjectOpenHashMap<int[]> rows = new Int2ObjectOpenHashMap<>(0);
    private final long[] totals;

    RunningTotals(int width) {
        totals = new long[width];
    }

    void noteChange(int channel) {
        changed.set(channel);
    }

    long get(int column, SiteSurvey survey, Function<ChannelSurvey, int[]> rowOf) {
        for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
            ChannelSurvey channel = survey.get(number);
            int[] row = channel == null ? null : rowOf.apply(channel);
            int[] former = row == null ? rows.remove(number) : rows.put(number, row);
            for (int i = 0; i < totals.length; i++) {
                totals[i] += (row == null ? 0 : row[i]) - (former == null ? 0 : former[i]);
            }
        }
        changed.clear();
        return totals[column];
    }
}
