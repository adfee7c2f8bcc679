package tv.tiercast.core.ledger;

/**
 * How a site's epochs go on after a loss of history. Viewers follow only a higher epoch than they know, and they may be
 * the last to know one, so the next begins a new era that is numbered by the time of day.
 */
public final class Epochs {
    /** A viewer's clock id tells so many epochs apart. */
    public static final int IN_A_CLOCK = 0xFFFF;

    /** Eras begin at so many places in that range, so that a lost owner's clock is seldom taken for a new one's. */
    private static final int OFFSETS = 4_096;

    private static final int ERA_MS = 1_000;

    private Epochs() {}

    /** The epoch to count on from in this generation, which is in milliseconds; 0 stands for none. */
    public static long carriedInto(long generation, long known) {
        return Math.max(known, startOf(generation / ERA_MS) + count(known));
    }

    /** How many grants are known to have led to this epoch, its own included. */
    public static long count(long epoch) {
        return Math.floorMod(epoch - startOf(epoch / IN_A_CLOCK), IN_A_CLOCK);
    }

    private static long startOf(long era) {
        return era * IN_A_CLOCK + era % OFFSETS;
    }
}
