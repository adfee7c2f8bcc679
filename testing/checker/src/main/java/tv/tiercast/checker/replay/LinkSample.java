package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.List;

/**
 * What a site had of its shared link at a whole second, and what it lacked. A group is its channel << 32 | its rate.
 *
 * @param floorKbpsByChannel the cost of all devices' lowest tiers, for each channel that it shows
 * @param priorityByGroup the highest in each group above those
 * @param surchargeKbps how far its streams are charged above their rates
 */
public record LinkSample(
        int site,
        long atUs,
        Int2IntMap floorKbpsByChannel,
        Long2IntMap priorityByGroup,
        long surchargeKbps,
        List<Want> wants) {
    public enum Lack {
        BROADCAST,
        PICTURE,
        BETTER_TIER
    }

    /** Something that a viewer is due, and that its line and its site have room for. */
    public record Want(long viewer, int priority, Lack lack, int channel, int costKbps) {}
}
