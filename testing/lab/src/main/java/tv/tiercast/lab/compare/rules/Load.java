package tv.tiercast.lab.compare.rules;

import java.util.BitSet;
import tv.tiercast.core.lineup.Ladder;

/** The groups that a site carries. Each costs its rate once. */
public final class Load {
    private final BitSet groups = new BitSet();
    private long kbps;

    static int group(Ladder ladder, int tier) {
        return ladder.number() * Ladder.MAX_TIERS + tier;
    }

    public void add(Ladder ladder, int tier) {
        if (tier != ComparedViewer.NO_PICTURE && !carries(ladder, tier)) {
            groups.set(group(ladder, tier));
            kbps += ladder.kbps(tier);
        }
    }

    boolean carries(Ladder ladder, int tier) {
        return tier != ComparedViewer.NO_PICTURE && groups.get(group(ladder, tier));
    }

    public long kbps() {
        return kbps;
    }
}
