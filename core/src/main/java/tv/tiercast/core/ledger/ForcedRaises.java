package tv.tiercast.core.ledger;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.protocol.ledger.ForcedRaise;
import tv.tiercast.protocol.ledger.SiteTiers;

/** The viewers that have their tiers only because the lower ones are dead or disabled, each with the rate to go back to. */
final class ForcedRaises {
    private record Tier(int channel, int kbps) {}

    private final Long2IntOpenHashMap kbpsByViewer;

    ForcedRaises() {
        kbpsByViewer = new Long2IntOpenHashMap(0);
    }

    ForcedRaises(ForcedRaises original) {
        kbpsByViewer = new Long2IntOpenHashMap(original.kbpsByViewer);
    }

    /** 0 for any other viewer. */
    int returnsToKbps(long viewer) {
        return kbpsByViewer.isEmpty() ? 0 : kbpsByViewer.get(viewer);
    }

    void set(long viewer, int returnsToKbps) {
        if (returnsToKbps > 0) {
            kbpsByViewer.put(viewer, returnsToKbps);
        } else if (!kbpsByViewer.isEmpty()) {
            kbpsByViewer.remove(viewer);
        }
    }

    /** Comes before a record's changes. A viewer that they leave above a tier that is back has shown room for its own. */
    void onTiers(SiteTiers next, Ledger before) {
        if (kbpsByViewer.isEmpty() || next.equals(before.budget().getTiers())) {
            return;
        }
        Int2IntMap lowestBackKbps = new Int2IntOpenHashMap();
        Sets.difference(unavailableIn(before.budget().getTiers()), unavailableIn(next))
                .forEach(tier -> lowestBackKbps.mergeInt(tier.channel, tier.kbps, Math::min));
        kbpsByViewer.keySet().removeIf((long viewer) -> {
            int slot = before.slotOf(viewer);
            return lowestBackKbps.getOrDefault(before.channel(slot), Integer.MAX_VALUE) < before.kbps(slot);
        });
    }

    List<ForcedRaise> all() {
        return kbpsByViewer
                .keySet()
                .longStream()
                .sorted()
                .mapToObj(viewer -> ForcedRaise.newBuilder()
                        .setViewer(viewer)
                        .setReturnsToKbps(kbpsByViewer.get(viewer))
                        .build())
                .toList();
    }

    private static Set<Tier> unavailableIn(SiteTiers tiers) {
        Set<Tier> all = new HashSet<>();
        tiers.getDeadList().forEach(tier -> all.add(new Tier(tier.getChannel(), tier.getKbps())));
        tiers.getDisabledList().forEach(tier -> all.add(new Tier(tier.getChannel(), tier.getKbps())));
        return all;
    }
}
