package tv.tiercast.agent.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.viewer.Keyring;
import tv.tiercast.protocol.site.KeyNote;

/** Passes a site's ticket keys from owner to owner through the controllers, for when no forwarder's note has them. */
final class KeyHandover {
    /** Holders only become fewer, so an old list of them shuts nobody out. */
    private static final long EVERY_MS = 30_000;

    private final Keyring keyring;
    /** Our forwarder has followed the owners up to this epoch, so its note is as good as any earlier one's. */
    private long forwardersEpoch;

    private KeyNote inherited = KeyNote.getDefaultInstance();
    private long sentVersion;
    private long sentEpoch;
    private long sentMs;

    KeyHandover(Keyring keyring) {
        this.keyring = keyring;
    }

    /** As the owner: what the controllers should be sent now, if anything. */
    @Nullable
    KeyNote due(long epoch, long linkOpenedMs, long nowMs) {
        if (keyring.version() == sentVersion
                && epoch == sentEpoch
                && linkOpenedMs < sentMs
                && nowMs - sentMs < EVERY_MS) {
            return null;
        }
        sentVersion = keyring.version();
        sentEpoch = epoch;
        sentMs = nowMs;
        return KeyNote.newBuilder().setNote(keyring.keyNote()).build();
    }

    void onInherited(KeyNote note) {
        if (note.getEpoch() >= forwardersEpoch && note.getEpoch() > inherited.getEpoch()) {
            inherited = note;
            keyring.onKeyNote(note.getNote());
        }
    }

    /** The keyring has read the forwarder's note, which may be from an old disk, or from before the site was moved away from it. */
    void onForwardersNote(long ownersEpoch) {
        forwardersEpoch = ownersEpoch;
        if (inherited.getEpoch() >= Math.max(1, ownersEpoch)) {
            keyring.onKeyNote(inherited.getNote());
        }
    }
}
