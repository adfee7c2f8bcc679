package tv.tiercast.agent.site;

import tv.tiercast.protocol.site.Mend;

/**
 * Paces the copies of a mend that carries a large table. A copy that leaves before the last can have arrived only delays
 * the answer, and all that waits behind it on the site's link.
 */
final class MendCopies {
    /** The 10 Mbit/s that the manual has a site's link guarantee to control traffic. */
    private static final int BYTES_PER_MS = 1_250;

    /** A table that a socket's buffer takes at once is repeated like any request. */
    private static final int SMALL_BYTES = 64 << 10;

    private static final int MOST_DOUBLINGS = 3;

    private long id;
    private int copies;
    private long nextMs;
    private boolean owed;

    boolean isNew(Mend mend) {
        return mend.getId() != id;
    }

    /** Whether to send it now. A copy that is asked for too soon is put off, and not forgotten. */
    boolean take(Mend mend, boolean again, long nowMs) {
        owed |= again;
        if (isNew(mend)) {
            id = mend.getId();
            copies = 0;
        } else if (!owed || nowMs < nextMs) {
            return false;
        }
        int bytes = mend.getTable().size();
        owed = false;
        copies = Math.min(MOST_DOUBLINGS, copies + 1);
        nextMs = bytes <= SMALL_BYTES ? nowMs : nowMs + (((long) bytes / BYTES_PER_MS) << copies);
        return true;
    }
}
