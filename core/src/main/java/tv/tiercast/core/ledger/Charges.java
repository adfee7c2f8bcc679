package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/** What each group costs of a site's budget: its tier's rate, unless the site has measured more. Immutable. */
public final class Charges {
    /** As much as a tier's rate may be. */
    public static final int MAX_KBPS = 1_000_000;

    public static final Charges NONE = new Charges(List.of());

    private final List<TierCharge> listed;
    private final Long2IntMap byGroup = new Long2IntOpenHashMap();

    private Charges(List<TierCharge> listed) {
        this.listed = listed;
        for (TierCharge charge : listed) {
            if (charge.getKbps() > 0
                    && charge.getChargedKbps() > charge.getKbps()
                    && charge.getChargedKbps() <= MAX_KBPS) {
                byGroup.put(key(charge.getChannel(), charge.getKbps()), charge.getChargedKbps());
            }
        }
    }

    /** Those of these tiers, which is this very object if they are the same. */
    public Charges updatedTo(SiteTiers tiers) {
        return listed.equals(tiers.getChargesList()) ? this : new Charges(tiers.getChargesList());
    }

    public int costKbps(int channel, int kbps) {
        return byGroup.isEmpty() ? kbps : byGroup.getOrDefault(key(channel, kbps), kbps);
    }

    /** What the open groups cost beyond their rates. */
    public long extraKbps(GroupTest isOpen) {
        long extraKbps = 0;
        if (!byGroup.isEmpty()) {
            for (Long2IntMap.Entry each : byGroup.long2IntEntrySet()) {
                int kbps = (int) each.getLongKey();
                extraKbps +=
                        isOpen.test((int) (each.getLongKey() >> Integer.SIZE), kbps) ? each.getIntValue() - kbps : 0;
            }
        }
        return extraKbps;
    }

    /** A question about one group. */
    public interface GroupTest {
        boolean test(int channel, int kbps);
    }

    static long key(int channel, int kbps) {
        return (long) channel << Integer.SIZE | Integer.toUnsignedLong(kbps);
    }
}
