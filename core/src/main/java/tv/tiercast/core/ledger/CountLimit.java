package tv.tiercast.core.ledger;

/**
 * How far an epoch or a version that an agent names may leap. Both only ever rise, so one near the end of its range would
 * leave no number for the agents that come after. The limit is the Unix time in microseconds: no honest count comes near
 * it, it keeps growing, and controllers and forwarders agree on it even when one of them has lost its disk.
 */
public final class CountLimit {
    private CountLimit() {}

    /** The number after the highest {@code known} one is always allowed. */
    public static boolean allows(long number, long known, long wallMs) {
        return number >= 0 && (number - 1 <= known || number / 1_000 <= wallMs);
    }
}
