package tv.tiercast.lab.compare.rules;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.lineup.Ladder;

/**
 * A router's multicast admission control: groups are admitted in priority order while they fit, and the rest go dark.
 * Within a priority, groups already carried go first, then the cheaper ones.
 */
final class AdmissionControl implements Baseline.Shortage {
    private Load carried = new Load();

    @Override
    public void fit(List<ComparedViewer> viewers, int[] tiers, long budgetKbps, long nowMs) {
        Load asked = new Load();
        for (int i = 0; i < tiers.length; i++) {
            asked.add(viewers.get(i).wanted(), tiers[i]);
        }
        carried = asked.kbps() <= budgetKbps ? asked : admit(viewers, tiers, budgetKbps);
        for (int i = 0; i < tiers.length; i++) {
            if (!carried.carries(viewers.get(i).wanted(), tiers[i])) {
                tiers[i] = ComparedViewer.NO_PICTURE;
            }
        }
    }

    private Load admit(List<ComparedViewer> viewers, int[] tiers, long budgetKbps) {
        Load admitted = new Load();
        IntStream.range(0, tiers.length)
                .filter(i -> tiers[i] != ComparedViewer.NO_PICTURE)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(i -> viewers.get(i).rank())
                        .thenComparing(i -> !carried.carries(viewers.get(i).wanted(), tiers[i]))
                        .thenComparingInt(i -> viewers.get(i).wanted().kbps(tiers[i])))
                .forEachOrdered(i -> {
                    Ladder ladder = viewers.get(i).wanted();
                    if (admitted.kbps() + ladder.kbps(tiers[i]) <= budgetKbps) {
                        admitted.add(ladder, tiers[i]);
                    }
                });
        return admitted;
    }
}
