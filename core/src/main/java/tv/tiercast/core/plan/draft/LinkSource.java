package tv.tiercast.core.plan.draft;

/** The measurements that one record may use. */
public interface LinkSource {
    /** A packed link state for a viewer of the ledger that got {@code heldKbps} by assignment {@code number}. */
    int linkOf(long viewer, long number, int heldKbps);

    /** The most that a viewer's link may have room for, even if {@link #linkOf} gives no state for it. */
    int mostKbps(long viewer);

    /** Whether something measured at that site time may be used. */
    boolean isUsable(long measuredMs);

    /** The site time of the oldest measurement behind {@link #linkOf}; {@link Long#MAX_VALUE} if it gives none. */
    long oldestMs();

    /** The same for a move of one viewer, whose state may be its request's. */
    long oldestMsOf(long viewer);

    /** The newest record that the site had installed when it made the states. */
    long surveyedVersion();

    LineLimits lines();

    /** Before a look at many of the viewers. */
    void prefetch();

    /** Whether the last survey found that the viewer has been silent for too long to keep a claim. */
    boolean hasLapsed(long viewer);
}
