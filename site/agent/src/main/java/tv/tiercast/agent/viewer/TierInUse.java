package tv.tiercast.agent.viewer;

import java.util.List;

/**
 * A viewer's tier, for reading a report that means little without it.
 *
 * @param lowerKbps the rates of its channel's lower tiers, from the lowest
 * @param heldMs since it was last raised, or came to the channel
 */
public record TierInUse(int kbps, List<Integer> lowerKbps, long heldMs) {}
