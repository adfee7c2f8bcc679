package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/**
 * What each group costs of a site's budget: its tier's rate, unless the site has measured more. A reserved tier is paid for in
 * advance, so opening its group costs nothing. Immutable.
 */
public final class Charges {
    /** As much as a tier's rate may be. */
    public static final int MAX_KBPS = 1_000_000;

    public static final Charges NONE = new Charges(SiteTiers.getDefaultInstance());

    private final List<TierCharge> listed;
    private final Long2IntMap byGroup = new Long2IntOpenHashMap();

    private final List<ReservedTier> reserved;
    private final Long2IntMap prepaid = new Long2IntOpenHashMap(0);
    private final long reservedKbps;

    private Charges(SiteTiers tiers) {
        this.listed = tiers.getChargesList();
        this.reserved = tiers.getReservedList();
        for (TierCharge charge : listed) {
            if (charge.getKbps() > 0
                    && charge.getChargedKbps() > charge.getKbps()
                    && charge.getChargedKbps() <= MAX_KBPS) {
                byGroup.put(key(charge.getChannel(), charge.getKbps()), charge.getChargedKbps());
            }
        }
        for (ReservedTier tier : reserved) {
            long key = key(tier.getChannel(), tier.getKbps());
            if (tier.getKbps() > 0 && tier.getKbps() <= MAX_KBPS && !prepaid.containsKey(key)) {
                prepaid.put(key, byGroup.getOrDefault(key, tier.getKbps()));
                byGroup.put(key, 0);
            }
        }
        this.reservedKbps = prepaid.values().intStream().asLongStream().sum();
    }

    /** Those of these tiers, which is this very object if they are the same. */
    public Charges updatedTo(SiteTiers tiers) {
        return listed.equals(tiers.getChargesList()) && reserved.equals(tiers.getReservedList())
                ? this
                : new Charges(tiers);
    }

    /** What the reserved tiers cost together, with members or without. */
    public long reservedKbps() {
        return reservedKbps;
    }

    /** What a group takes of the uplink, whether or not it is paid for in advance. */
    public int wholeKbps(int channel, int kbps) {
        return prepaid.getOrDefault(key(channel, kbps), costKbps(channel, kbps));
    }

    public int costKbps(int channel, int kbps) {
        return byGroup.isEmpty() ? kbps : byGroup.getOrDefault(key(channel, kbps), kbps);
    }

    /** What the site is charged beyond the rates of its open groups. */
    public long extraKbps(GroupTest isOpen) {
        long extraKbps = reservedKbps;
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
