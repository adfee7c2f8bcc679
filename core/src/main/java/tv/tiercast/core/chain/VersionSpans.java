package tv.tiercast.core.chain;

import tv.tiercast.core.ledger.FallbackOverlay;

/**
 * How far versions may run ahead of the newest stored one. A viewer follows only numbers above the one that it has, so a
 * successor must start above all that a site may have used unheard.
 */
final class VersionSpans {
    /** For requests and raises. */
    static final int PLANNING = 256;

    /** For cuts and voids, which must find versions left when planning has used all of its own. */
    static final int REPAIRING = PLANNING + 64;

    /** With a standby's fallback on top. */
    static final int HEARD = REPAIRING + FallbackOverlay.MAX_RECORDS;

    /** What a replica takes. It bounds the empty records that a step can cost, and the steps in a tail. */
    static final int ACCEPTED = HEARD + 128;

    /** From the highest known version to an opening's. */
    static final int LEAP = 2 * ACCEPTED;

    private VersionSpans() {}
}
