package tv.tiercast.agent.viewer;

import java.util.List;

/**
 * A viewer's tier, for reading a report that means little without it.
 *
 * @param lowerKbps the rates of its channel's lower tiers, from the lowest
 * @param heldMs since it was last raised, or came to the channel
 * @param buffer what its player's reports have shown of its buffer
 */
public record TierInUse(int kbps, List<Integer> lowerKbps, long heldMs, BufferTrend buffer) {}
