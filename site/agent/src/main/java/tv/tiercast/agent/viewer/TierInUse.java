package tv.tiercast.agent.viewer;

import java.util.List;
import tv.tiercast.protocol.config.TierConfig;

/**
 * A viewer's tier, for reading a report that means little without it.
 *
 * @param ladder its channel's tiers, from the lowest
 * @param heldMs since it was last raised, or came to the channel
 */
public record TierInUse(int kbps, List<TierConfig> ladder, long heldMs) {}
