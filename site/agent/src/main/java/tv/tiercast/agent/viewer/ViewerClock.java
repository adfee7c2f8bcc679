package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.HashCommon;
import tv.tiercast.core.ledger.Epochs;

/**
 * The clock ids that viewers see. The top 16 bits give the agent's epoch, so that whoever is asked about a request can
 * tell whether it was made under an earlier owner or a later one. They are 0 for an agent that does not own the site: it
 * takes a new id once it does, so nobody ever carries out a request made under the old one. Ten of the low
 * bits count the readings that one viewer has taken of that clock; see {@link ClockSync}.
 */
public final class ViewerClock {
    private static final int EPOCH_SHIFT = 48;
    private static final int EPOCHS = Epochs.IN_A_CLOCK;

    /** Epochs that have leapt may share their top bits with lost ones, so the next 16 bits are a hash of the whole epoch. */
    private static final int HASH_SHIFT = 32;

    private static final int READING_BITS = 0x7FE;

    private ViewerClock() {}

    /** Never 0, which a Hello carries. */
    public static long id(long epoch, long random) {
        long top = epoch == 0 ? 0 : (epoch - 1) % EPOCHS + 1;
        long hash = HashCommon.mix(epoch) >>> (Long.SIZE - EPOCH_SHIFT) & epochBits(epoch);
        return top << EPOCH_SHIFT | hash | (random >>> (Long.SIZE - EPOCH_SHIFT) & ~epochBits(epoch)) | 1;
    }

    /** The bits that all ids of this epoch have in common. */
    private static long epochBits(long epoch) {
        return -1L << (epoch > EPOCHS ? HASH_SHIFT : EPOCH_SHIFT);
    }

    static long withReading(long id, int reading) {
        return id ^ (reading << 1 & READING_BITS);
    }

    /** Whether the ids are readings of one clock. */
    public static boolean same(long id, long other) {
        return ((id ^ other) & ~READING_BITS) == 0;
    }

    static boolean ofAnOwner(long id) {
        return id >>> EPOCH_SHIFT != 0;
    }

    /** Compares two owners' clocks, or request keys made under them, whose epochs are less than half the range apart. Across a restore they may not be. */
    static boolean isEarlier(long id, long other) {
        int distance = Math.floorMod((other >>> EPOCH_SHIFT) - (id >>> EPOCH_SHIFT), EPOCHS);
        return distance > 0 && distance <= EPOCHS / 2;
    }

    static boolean isOfEpoch(long id, long epoch) {
        return ofAnOwner(id) && ((id ^ id(epoch, 0)) & epochBits(epoch)) == 0;
    }

    /** Whether the request with this key was made after the request {@code id} under {@code madeUnder}. */
    static boolean isLaterRequest(long key, long madeUnder, long id) {
        long idOfKey = key ^ madeUnder;
        return ofAnOwner(key) && (ofAnOwner(idOfKey) ? isEarlier(madeUnder, key) : idOfKey > id);
    }
}
