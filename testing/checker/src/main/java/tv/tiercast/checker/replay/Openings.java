package tv.tiercast.checker.replay;

import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Tells an opening from a refill, where the forwarder has been out of sight. Any other snapshot in a chain is an opening. */
public final class Openings {
    /** No owner delivers so many versions that the controllers have not stored, and an opening leaps twice as far. */
    private static final long UNHEARD_VERSIONS = 512;

    private Openings() {}

    /** Whether a site was opened between these versions, if its forwarder was not running meanwhile. */
    public static boolean lieBetween(long version, long laterVersion) {
        return laterVersion - version > UNHEARD_VERSIONS;
    }

    static boolean isOneAfter(SiteSnapshot snapshot, long version) {
        return lieBetween(version, snapshot.getVersion())
                && snapshot.getNumberList().stream().allMatch(number -> number == snapshot.getVersion());
    }
}
