package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.site.KeyNote;

/**
 * What a site's last two owners have said of its ticket keys. Retired keys and those that a restore has lost are known
 * only at the site, and a successor behind another forwarder has no other way to them.
 */
final class KeyNotes {
    private static final int MAX_BYTES = 64 << 10;

    private @Nullable KeyNote newest;
    private @Nullable KeyNote earlier;

    void take(KeyNote sent, long epoch) {
        if (sent.getNote().size() <= MAX_BYTES) {
            earlier = before(epoch);
            newest = sent.toBuilder().setEpoch(epoch).build();
        }
    }

    /** The last one from an owner before this epoch's. */
    @Nullable
    KeyNote before(long epoch) {
        return newest != null && newest.getEpoch() < epoch ? newest : earlier;
    }
}
