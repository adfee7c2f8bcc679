package tv.tiercast.controller.operator;

import tv.tiercast.protocol.ledger.Owner;

/**
 * How a site's present agent came by it, however often that agent has restarted since.
 *
 * @param replaced the certificate of the agent before it; empty if there was none
 */
public record Takeover(String replaced, long wallMs) {
    public static Takeover lastOf(Owner owner) {
        return owner.getReplaced().isEmpty()
                ? new Takeover(owner.getEarlierReplaced(), owner.getEarlierSinceWallMs())
                : new Takeover(owner.getReplaced(), owner.getSinceWallMs());
    }

    public boolean isAfter(long thenWallMs) {
        return !replaced.isEmpty() && wallMs > thenWallMs;
    }
}
