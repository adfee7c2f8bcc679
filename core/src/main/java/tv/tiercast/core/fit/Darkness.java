package tv.tiercast.core.fit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.protocol.vitals.SilentGroup;

/** Who has a tier in the ledger and yet gets no picture, by what the site's nodes say. */
public final class Darkness {
    /**
     * Why a picture is missing.
     *
     * @param alarm the name of the concern that tells of it
     * @param silentMs for how long its group has brought nothing; 0 if the cause is another
     */
    public record Cause(String alarm, long silentMs) {}

    private record Tier(int channel, int kbps) {}

    private final Map<Tier, Cause> tiers = new HashMap<>();
    private final Long2ObjectMap<Cause> viewers = new Long2ObjectOpenHashMap<>(0);

    public Darkness(List<NodeVitals> vitals) {
        for (NodeVitals node : vitals) {
            for (Concern concern : node.getConcernsList()) {
                for (SilentGroup group : concern.getSilentGroupsList()) {
                    tiers.put(
                            new Tier(group.getChannel(), group.getKbps()),
                            new Cause(concern.getName(), group.getSilentMs()));
                }
                concern.getDarkViewersList()
                        .forEach(viewer -> viewers.put(viewer.longValue(), new Cause(concern.getName(), 0)));
            }
        }
    }

    /** Null unless the group is known to bring nothing. */
    public @Nullable Cause ofGroup(int channel, int kbps) {
        return kbps == 0 || tiers.isEmpty() ? null : tiers.get(new Tier(channel, kbps));
    }

    /** Null if the viewer is parked, or is not known to lack its picture. */
    public @Nullable Cause ofViewer(Ledger ledger, int slot) {
        Cause own = ledger.kbps(slot) == 0 ? null : viewers.get(ledger.viewer(slot));
        return own != null ? own : ofGroup(ledger.channel(slot), ledger.kbps(slot));
    }

    public int count(Ledger ledger) {
        int dark = 0;
        for (Tier tier : tiers.keySet()) {
            int group = tier.kbps == 0 ? Ledger.NONE : ledger.groups().find(tier.channel, tier.kbps);
            dark += group == Ledger.NONE ? 0 : ledger.groups().members(group);
        }
        return dark
                + (int) viewers.keySet()
                        .longStream()
                        .mapToInt(ledger::slotOf)
                        .filter(slot -> slot != Ledger.NONE
                                && ledger.kbps(slot) > 0
                                && ofGroup(ledger.channel(slot), ledger.kbps(slot)) == null)
                        .count();
    }
}
